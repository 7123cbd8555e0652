package blackbox

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"strings"
)

// object is a JSON request or a part of one.
type object = map[string]any

// gatewayReply is the union of the gateway's responses and its error.
type gatewayReply struct {
	Code, Message string // Code is empty on success.
	Txn           string
	Entries       []struct{ KeyBytes, ValueBytes []byte }
	ReadToken     string
	Cursor        string
	State         string
	CommitTS      uint64 `json:"commitTs,string"`
	NextTxn       string
	Fired         bool

	RetryToken, ConditionKey string `json:"-"` // From the headers.
}

func newHTTPClient(config *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, TLSClientConfig: config}}
}

// callGateway sends one request. As in docs/gateway.md, no reply is equivalent to "unavailable".
func (c *cluster) callGateway(ctx context.Context, address, method string, body object) (reply gatewayReply) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return gatewayReply{Code: "unencodable request", Message: err.Error()}
	}
	scheme := "http"
	if c.certificates.clientConfig != nil {
		scheme = "https"
	}
	url := scheme + "://" + address + "/primakv.gateway.v1.Gateway/" + method
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
	if err != nil {
		return gatewayReply{Code: "unencodable request", Message: err.Error()}
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := c.httpClient.Do(request)
	if err != nil {
		return gatewayReply{Code: "unavailable", Message: err.Error()}
	}
	defer response.Body.Close()
	var content bytes.Buffer
	if _, err := content.ReadFrom(response.Body); err != nil {
		return gatewayReply{Code: "unavailable", Message: err.Error()}
	}
	if err := json.Unmarshal(content.Bytes(), &reply); err != nil {
		return gatewayReply{Code: "malformed reply", Message: response.Status + ": " + strings.TrimSpace(content.String())}
	}
	reply.RetryToken, reply.ConditionKey = response.Header.Get("primakv-retry-token"), response.Header.Get("primakv-condition-key-bin")
	return reply
}

func encodeMutation(o operation) object {
	mutation := object{"key": o.Key}
	switch o.Kind {
	case putKind:
		mutation["putBytes"] = o.Value
	case addKind:
		mutation["add"] = o.Delta
	default:
		mutation["delete"] = true
	}
	if o.Expected != nil {
		mutation["expected"] = string(o.Expected)
	} else if o.IsConditional {
		mutation["expectAbsent"] = true
	}
	return mutation
}
