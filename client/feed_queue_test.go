package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type speedRecorder struct{ reports []bool }

func (*speedRecorder) GetBufferSize() int                { return 1 << 20 }
func (r *speedRecorder) ReportConsumerSpeed(isSlow bool) { r.reports = append(r.reports, isSlow) }

func TestFeedQueueReportsConsumerSpeed(t *testing.T) {
	for pageDuration, isSlow := range map[time.Duration]bool{10 * time.Millisecond: false, 100 * time.Millisecond: true, 10 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			queue, recorder, consumerDone := newFeedQueue(1<<20, nil), &speedRecorder{}, make(chan struct{})
			go func() {
				defer close(consumerDone)
				for isOpen := true; isOpen; time.Sleep(pageDuration) {
					_, isOpen = queue.takePage()
				}
			}()
			for range 100 {
				require.NoError(t, queue.addPage(t.Context(), feedPage{size: feedPageSize}, recorder))
			}
			close(queue.pages)
			<-consumerDone
			require.NotEmpty(t, recorder.reports)
			require.NotContains(t, recorder.reports, !isSlow, "pageDuration=%s", pageDuration)
		})
	}
}
