package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

const (
	// residentBlockSize is the number of consecutive resident keys that share a hash tag, and so a
	// shard and a transaction of RunLoad.
	residentBlockSize = 2048
	// A key has 17 bytes, so these sizes give a mean of 100 bytes with the key.
	minResidentValueSize = 51
	maxResidentValueSize = 115
	residentReadBatch    = 256
)

var errResidentKeyDamaged = errors.New("resident key is absent or damaged")

// residentVersion says that resident key index has been rewritten at least version times.
type residentVersion struct {
	index   int64
	version uint64
}

// appendResidentKey appends "r/{BLOCK}/OFFSET" in fixed-width hexadecimal, which sorts by index.
func appendResidentKey(buffer []byte, index int64) []byte {
	var number [6]byte
	binary.BigEndian.PutUint32(number[:], uint32(index/residentBlockSize))
	binary.BigEndian.PutUint16(number[4:], uint16(index%residentBlockSize))
	buffer = hex.AppendEncode(append(buffer, "r/{"...), number[:4])
	return hex.AppendEncode(append(buffer, "}/"...), number[4:])
}

// appendResidentValue appends version and then incompressible bytes that depend on it and on index.
func appendResidentValue(buffer []byte, index int64, version uint64) []byte {
	state := hashUint64(uint64(index))
	end := len(buffer) + minResidentValueSize + int(state%(maxResidentValueSize-minResidentValueSize+1))
	for buffer = binary.LittleEndian.AppendUint64(buffer, version); len(buffer) < end; {
		state = hashUint64(state + version)
		buffer = binary.LittleEndian.AppendUint64(buffer, state)
	}
	return buffer[:end]
}

func decodeResidentValue(index int64, value []byte) (version uint64, err error) {
	var buffer [maxResidentValueSize + 8]byte
	if len(value) >= minResidentValueSize {
		if version = binary.LittleEndian.Uint64(value); bytes.Equal(value, appendResidentValue(buffer[:0], index, version)) {
			return version, nil
		}
	}
	return 0, fmt.Errorf("%w: %s", errResidentKeyDamaged, appendResidentKey(nil, index))
}

// rewriteResidentKey increments the version of resident key index.
func rewriteResidentKey(ctx context.Context, txn jobqueue.Txn, index int64) (residentVersion, error) {
	key := appendResidentKey(make([]byte, 0, 32), index)
	values, err := txn.BatchGet(ctx, [][]byte{key})
	if err != nil {
		return residentVersion{}, err
	}
	version, err := decodeResidentValue(index, values[0])
	if err != nil {
		return residentVersion{}, err
	}
	return residentVersion{index, version + 1}, txn.Put(key, appendResidentValue(values[0][:0], index, version+1))
}

// checkResidentKeys returns errResidentKeyDamaged for the first key that is not as expected.
func checkResidentKeys(ctx context.Context, client *primakv.Client, expectations []residentVersion) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	for batch := range slices.Chunk(expectations, residentReadBatch) {
		keys := make([][]byte, len(batch))
		for offset, expected := range batch {
			keys[offset] = appendResidentKey(nil, expected.index)
		}
		values, err := readKeys(ctx, client, keys)
		if err != nil {
			return err
		}
		for offset, expected := range batch {
			version, err := decodeResidentValue(expected.index, values[offset])
			if err != nil {
				return err
			}
			if version < expected.version {
				return fmt.Errorf("%w: %s has version %d, expected at least %d", errResidentKeyDamaged, keys[offset], version, expected.version)
			}
		}
	}
	return nil
}
