package main

import (
	"encoding/json"
	"strconv"

	"github.com/primakv/primakv"
)

// maxExactInteger is the highest integer that a JSON parser that uses float64 can tell from its successor.
const maxExactInteger = 1<<53 - 1

// timestampJSON is a number in JSON up to maxExactInteger, and a decimal string above it.
type timestampJSON primakv.Timestamp

// MarshalJSON implements json.Marshaler.
func (t timestampJSON) MarshalJSON() ([]byte, error) {
	if t > maxExactInteger {
		return json.Marshal(strconv.FormatUint(uint64(t), 10))
	}
	return json.Marshal(uint64(t))
}
