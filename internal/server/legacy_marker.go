package server

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
)

// legacyMarkerSlot is a slot of a marker of version 1, which the releases with data formats 2 and 3 wrote.
type legacyMarkerSlot struct {
	WriteCount uint64 // Its lowest bit is the index of the complete record.
	Records    [2]struct {
		_       [3]uint64
		Durable recovery.Position
		_       [4]uint64
	}
	_ [40]byte
}

// importLegacyMarker moves the durable entries of the marker of version 1 at path, if there is one, into the empty slots of
// marker. A slot that has an entry was written after the upgrade, and so is newer.
func importLegacyMarker(marker recovery.Marker, path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	slots := make([]legacyMarkerSlot, min(len(content)/binary.Size(legacyMarkerSlot{}), len(marker)))
	if err := binary.Read(bytes.NewReader(content), binary.NativeEndian, slots); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	for index, slot := range slots {
		if group := keyspace.GroupID(index); marker.GetDurableEntry(group) == (recovery.Position{}) {
			marker.SetDurableEntry(group, slot.Records[slot.WriteCount%2].Durable)
		}
	}
	return os.Remove(path)
}
