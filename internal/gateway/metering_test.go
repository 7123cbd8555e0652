package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
)

func TestRequestIsRefusedBeforeItIsBuffered(t *testing.T) {
	const bodySize = 4 << 20
	for name, test := range map[string]struct {
		freeSize, contentLength int64
		tlsState                *tls.ConnectionState
		expectedCode            string
		maxReadSize             int
	}{
		"declared size": {budgetSize, maxRequestSize + 1, nil, "resource_exhausted", 0},
		"no budget":     {0, bodySize, nil, "unavailable", 0},
		"streamed size": {1 << 20, -1, nil, "unavailable", bodySize / 2},
		"no role":       {budgetSize, bodySize, &tls.ConnectionState{}, "permission_denied", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := New(Config{})
			defer g.Close()
			_, err := g.budget.NewReservation(nil).Write(io.Discard, make([]byte, budgetSize-test.freeSize))
			require.NoError(t, err)
			body, recorder := strings.NewReader(strings.Repeat(" ", bodySize)), httptest.NewRecorder()
			request := httptest.NewRequest(http.MethodPost, Path+"Begin", io.NopCloser(body))
			request.Header.Set("Content-Type", "application/json")
			request.ContentLength, request.TLS = test.contentLength, test.tlsState
			g.ServeHTTP(recorder, request)

			require.Contains(t, recorder.Body.String(), fmt.Sprintf(`"code":%q`, test.expectedCode))
			require.LessOrEqual(t, bodySize-body.Len(), test.maxReadSize)
			require.True(t, g.budget.NewReservation(nil).TryGrow(test.freeSize/2), "the request returned its part of the budget")
			require.Nil(t, g.client)
		})
	}
}

func TestCommitInDoubtIsNeverReportedAsAborted(t *testing.T) {
	for cause, expected := range map[error]connect.Code{
		context.DeadlineExceeded: connect.CodeUnavailable,
		coordinator.ErrClosed:    connect.CodeUnavailable,
		coordinator.ErrTxnTooOld: connect.CodeOutOfRange,
	} {
		require.Equal(t, expected, convertError(explainCommitError(&coordinator.OutcomeUnknownError{Cause: cause}, coordinator.RetryState{})).Code(), cause)
	}
	require.Equal(t, connect.CodeAborted, convertError(explainCommitError(coordinator.ErrTxnTooOld, coordinator.RetryState{})).Code())
}
