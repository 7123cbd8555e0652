package gateway

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	api "github.com/primakv/primakv/api/gateway"
)

// jsonObject holds the undecoded fields of a message, by the names that the caller used.
type jsonObject map[string]json.RawMessage

// checkNullFields refuses a null in text that drops a condition, a prefix or the kind of a watch from message, which
// was decoded from text. The JSON mapping of protobuf treats null as an absent field.
func checkNullFields(text []byte, message proto.Message) error {
	switch request := message.(type) {
	case *api.CommitRequest:
		var lists struct{ Mutations []jsonObject }
		if err := json.Unmarshal(text, &lists); err != nil {
			return err
		}
		for index, mutation := range lists.Mutations {
			if err := mutation.checkNotNull("expect", `send "expectAbsent": true for an absent key`); err != nil {
				return fmt.Errorf("mutations[%d]: %w", index, err)
			}
		}
	case *api.WaitRequest:
		var lists struct{ Watches []jsonObject }
		if err := json.Unmarshal(text, &lists); err != nil {
			return err
		}
		for index, watch := range lists.Watches {
			if err := watch.checkWatch(request.Watches[index]); err != nil {
				return fmt.Errorf("watches[%d]: %w", index, err)
			}
		}
	case *api.ScanRequest:
		var scan jsonObject
		if err := json.Unmarshal(text, &scan); err != nil {
			return err
		}
		return scan.checkPrefix(request)
	}
	return nil
}

func (o jsonObject) checkPrefix(decoded rangeFields) error {
	if len(decoded.GetStart())+len(decoded.GetStartBytes())+len(decoded.GetEnd())+len(decoded.GetEndBytes()) > 0 {
		return nil
	}
	return o.checkNotNull("prefix", `send "" for all keys`)
}

func (o jsonObject) checkWatch(decoded *api.Watch) error {
	if len(decoded.ChangedAfterRead) > 0 {
		return nil
	}
	if err := o.checkPrefix(decoded); err != nil || decoded.NowNs != 0 {
		return err
	}
	return cmp.Or(o.checkNotNull("changed", "send a read token as changedAfterRead"), o.checkNotNull("now", "send a time"))
}

// checkNotNull fails if o has fields whose names start with namePrefix, and all of them are null.
func (o jsonObject) checkNotNull(namePrefix, advice string) (err error) {
	for name, value := range o {
		if strings.HasPrefix(name, namePrefix) {
			if string(value) != "null" {
				return nil
			}
			err = fmt.Errorf("%s is null: %s, or omit the field", name, advice)
		}
	}
	return err
}
