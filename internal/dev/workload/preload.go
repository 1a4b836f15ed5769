package workload

import "context"

// preloadRecords creates Options.PreloadCount records of KeysRecords in a closed loop. They enter the History
// of r at time zero, so the checks cover later reads of them.
func (r *Run) preloadRecords(ctx context.Context) {
	spec := *r.options.Spec
	spec.Operations = []Operation{{Kind: KindPut, Keys: KeysRecords, Weight: 1}}
	options := r.options
	options.Spec, options.Rate, options.Duration, options.Warmup = &spec, 0, 0, 0

	preload := newRun(r.clients, options)
	preload.space.dataset, preload.operationLimit = r.space.dataset, r.options.PreloadCount
	preload.startLoad(ctx)
	_, recorded := preload.Wait()

	r.space.recordCount.Store(preload.space.recordCount.Load())
	r.firstWriteID += preload.operationLimit
	if recorded == nil {
		return
	}
	for record := range recorded.IterateRecords() {
		record.Call, record.Return = 0, 0
		r.recorder.history.Append(*record)
	}
}
