package blackbox

import (
	"bytes"
	"context"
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
}

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// callGateway sends one request. As in docs/gateway.md, no reply is equivalent to "unavailable".
func callGateway(ctx context.Context, address, method string, body object) (reply gatewayReply) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return gatewayReply{Code: "unencodable request", Message: err.Error()}
	}
	url := "http://" + address + "/primakv.gateway.v1.Gateway/" + method
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
	if err != nil {
		return gatewayReply{Code: "unencodable request", Message: err.Error()}
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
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
	return reply
}

func encodeMutation(o operation) object {
	switch o.Kind {
	case putKind:
		return object{"key": o.Key, "putBytes": o.Value}
	case addKind:
		return object{"key": o.Key, "add": o.Delta}
	default:
		return object{"key": o.Key, "delete": true}
	}
}
