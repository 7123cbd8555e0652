package transport

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/primakv/primakv/api/wire"
)

func encodeSampleResponses(t *testing.T, repeatCount int, others ...*wire.Response) []byte {
	values := []*wire.Value{{Found: true, Value: []byte("value")}, {}, {Changed: true}}
	responses := slices.Repeat([]*wire.Response{
		{Id: 1 << 60, Body: &wire.Response_Status{Status: &wire.TxnStatus{State: wire.TxnState_PREPARED, MinCommitTs: 7}}},
		{Id: 2, Body: &wire.Response_Read{Read: &wire.ReadResponse{Values: values}}},
		{Id: 3, Body: &wire.Response_Read{Read: &wire.ReadResponse{}}},
	}, repeatCount)
	data, err := (&wire.Frame{Responses: append(responses, others...)}).MarshalVT()
	require.NoError(t, err)
	return data
}

func TestDecodeFrameMatchesGeneratedDecoder(t *testing.T) {
	valid := encodeSampleResponses(t, 2, &wire.Response{Id: 4}, &wire.Response{
		Id: 5, Error: &wire.Error{Code: wire.ErrorCode_TXN_ABORTED}, Body: &wire.Response_Status{Status: &wire.TxnStatus{CommitTs: 9}},
	})
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 20_000 {
		data := slices.Clone(valid)
		for range round % 3 {
			data[random.IntN(len(data))] = byte(random.UintN(48))
		}
		var expected, actual wire.Frame
		expectedErr, err := expected.UnmarshalVTUnsafe(data), decodeFrame(&actual, data)
		require.Equal(t, expectedErr == nil, err == nil, "frame %x", data)
		require.True(t, err != nil || proto.Equal(&expected, &actual), "frame %x", data)
	}
}

func TestDecodeFrameAllocatesPerFrame(t *testing.T) {
	data := encodeSampleResponses(t, 100)
	require.Less(t, testing.AllocsPerRun(10, func() { _ = decodeFrame(&wire.Frame{}, data) }), 10.0)
}
