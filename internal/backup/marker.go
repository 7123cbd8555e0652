package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
)

// markerKey exists from before a restore's first entry until after its last. Its value names the
// backup, so that only the same one can be rerun, and the run, so that a rerun fences its
// predecessor: that could otherwise overwrite what applications write after the rerun.
var markerKey = []byte("\xff\xffprimakv/restore-in-progress")

var (
	// ErrNotEmpty refuses a restore before it has written anything.
	ErrNotEmpty = errors.New("the cluster is not empty")
	// ErrIncomplete means that a restore has started and not finished.
	ErrIncomplete = errors.New("the restore is incomplete")

	errSuperseded = errors.New("another restore of the same backup has taken over")
)

// marker is the value of markerKey during one run of a restore.
type marker struct {
	backup []byte // The prefix of value that all runs for this backup share.
	value  []byte
}

func newMarker(summary Summary) marker {
	backup := fmt.Sprintf("v1 checksum=%016x ", summary.Checksum)
	return marker{backup: []byte(backup), value: []byte(backup + "run=" + rand.Text())}
}

// readMarker returns nil if there is none.
func readMarker(ctx context.Context, txn *client.Txn) ([]byte, error) {
	values, err := txn.BatchGet(ctx, [][]byte{markerKey})
	if err != nil {
		return nil, err
	}
	return values[0], nil
}

func checkNoMarker(ctx context.Context, txn *client.Txn) error {
	stored, err := readMarker(ctx, txn)
	if stored != nil {
		return fmt.Errorf("the cluster holds only part of a backup: %w (%.64q); finish it first", ErrIncomplete, stored)
	}
	return err
}

// acquire writes m if the cluster is empty or holds an unfinished restore of the same backup.
func (m marker) acquire(ctx context.Context, txn *client.Txn) error {
	stored, err := readMarker(ctx, txn)
	switch {
	case err != nil:
	case stored == nil:
		err = checkEmpty(ctx, txn)
	case !bytes.HasPrefix(stored, m.backup):
		err = fmt.Errorf("%w: it holds an unfinished restore of another backup (%.64q); rerun that one, or create a new cluster", ErrNotEmpty, stored)
	}
	if err != nil {
		return err
	}
	return txn.Put(markerKey, m.value)
}

func checkEmpty(ctx context.Context, txn *client.Txn) error {
	for entry, err := range txn.Scan(ctx, coordinator.KeyRange{}, coordinator.ScanOptions{Limit: 1, KeysOnly: true}) {
		if err == nil {
			err = fmt.Errorf("%w: it holds key %.64q; restore into a new cluster", ErrNotEmpty, entry.Key)
		}
		return err
	}
	return nil
}

// checkHeld makes txn commit only while m is the stored marker.
func (m marker) checkHeld(ctx context.Context, txn *client.Txn) error {
	stored, err := readMarker(ctx, txn)
	if err == nil && !bytes.Equal(stored, m.value) {
		return errSuperseded
	}
	return err
}

func (m marker) release(ctx context.Context, txn *client.Txn) error {
	if err := m.checkHeld(ctx, txn); err != nil {
		return err
	}
	return txn.Delete(markerKey)
}
