package backup

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// FuzzItemReader compares an itemReader with package protodelim.
func FuzzItemReader(f *testing.F) {
	var file bytes.Buffer
	for _, item := range []*adminpb.Item{
		{},
		{Key: []byte("deleted"), Kind: adminpb.ItemKind_ITEM_KIND_ABSENT, Epoch: 7},
		{Key: []byte("crosses a chunk"), Value: bytes.Repeat([]byte{1}, chunkSize-30), Version: 5},
		{Key: []byte("exceeds a chunk"), Value: bytes.Repeat([]byte{2}, chunkSize+1), Version: 6},
		{Request: &adminpb.Request{Id: []byte("id"), Counters: []int64{-1}}},
	} {
		_, err := protodelim.MarshalTo(&file, item)
		require.NoError(f, err)
		f.Add(bytes.Clone(file.Bytes()))
		f.Add(bytes.Clone(file.Bytes()[:file.Len()-1]))
		f.Add(append(bytes.Clone(file.Bytes()), 0x80))
	}
	f.Add([]byte("\x09\x0a\x01a\x12\x01b\x0a\x01c")) // The second key replaces the first.
	f.Add([]byte("\xff\xff\xff\x7f"))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader, reference := itemReader{source: iotest.HalfReader(bytes.NewReader(data))}, bytes.NewReader(data)
		var expected, actual adminpb.CopyShardResponse
		for {
			expectedItem := &adminpb.Item{}
			expectedError := protodelim.UnmarshalOptions{MaxSize: command.MaxRequestSize}.UnmarshalFrom(reference, expectedItem)
			item, err := reader.readItem()
			require.Equal(t, expectedError == nil, err == nil, "error=%v, expected %v", err, expectedError)
			require.Equal(t, errors.Is(expectedError, io.EOF), errors.Is(err, io.EOF))
			if err != nil {
				break
			}
			expected.Items, actual.Items = append(expected.Items, expectedItem), append(actual.Items, item)
		}
		require.True(t, proto.Equal(&expected, &actual))
	})
}

func TestItemReaderReturnsErrorOfSource(t *testing.T) {
	for _, data := range []string{"", "\x80", "\x03\x0a"} {
		reader := itemReader{source: io.MultiReader(bytes.NewBufferString(data), iotest.ErrReader(iotest.ErrTimeout))}
		_, err := reader.readItem()
		require.ErrorIs(t, err, iotest.ErrTimeout)
	}
}
