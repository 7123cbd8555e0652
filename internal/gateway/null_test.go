package gateway_test

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNullConditionIsRefused(t *testing.T) {
	h := startHarness(t)
	commit := func(mutation string) string {
		return h.post("Commit", fmt.Sprintf(`{"txn": %q, "noReads": true, "mutations": [{"key": "other", "put": "null"}, %s]}`, h.begin(), mutation))
	}
	for _, field := range []string{"expected", "expectedBytes", "expected_bytes", "expectAbsent", "expect_absent", `\u0065xpected`} {
		response := commit(fmt.Sprintf(`{"key": "lease", "put": "holder", "%s": null}`, field))
		require.Equal(t, `"invalid_argument"`, getField(t, response, "code"), field)
		require.Contains(t, response, "mutations[1]")
	}
	response := commit(`{"key": "lease", "put": "holder", "delete": null, "expected": null, "expectAbsent": true}`)
	require.Equal(t, `"COMMITTED"`, getField(t, response, "state"), response)
}

func TestNullThatWouldSelectAnotherRequestIsRefused(t *testing.T) {
	h := startHarness(t)
	token := base64.StdEncoding.EncodeToString(h.read("", "a").ReadToken)
	for _, test := range []struct{ method, body, field string }{
		{"Wait", `{"timeoutMs": 1, "watches": [{"prefix": "a"}, {"prefix": "a", "changedAfterRead": null}]}`, "watches[1]: changedAfterRead"},
		{"Wait", `{"timeoutMs": 1, "watches": [{"prefix": "a", "now_ns": null}]}`, "watches[0]: now_ns"},
		{"Wait", `{"timeoutMs": 1, "watches": [{"prefix": null}]}`, "watches[0]: prefix"},
		{"Scan", `{"prefix": null}`, "prefix"},
		{"Scan", `{"prefixBytes": null, "end": null}`, "prefixBytes"},
	} {
		response := h.post(test.method, test.body)
		assert.Equal(t, `"invalid_argument"`, getField(t, response, "code"), test.body)
		assert.Contains(t, response, test.field+" is null")
	}
	for _, test := range []struct{ method, body string }{
		{"Begin", `{"primary": null, "retryToken": null}`},
		{"Scan", `{"txn": null, "prefix": "", "prefixBytes": null, "cursor": null, "limit": null}`},
		{"Scan", `{"prefix": null, "start": "null", "end": null}`},
		{"Read", `{"keys": ["a"], "keysBytes": null, "format": null}`},
		{"Wait", fmt.Sprintf(`{"timeoutMs": 1, "watches": [{"prefix": null, "changedAfterRead": %q, "nowNs": null}]}`, token)},
		{"Wait", `{"timeoutMs": 1, "watches": [{"prefix": "a", "changedAfterRead": null, "nowNs": 1}]}`},
	} {
		require.Empty(t, getField(t, h.post(test.method, test.body), "code"), test.body)
	}
}
