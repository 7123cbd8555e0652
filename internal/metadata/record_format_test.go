package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
)

func TestRecordFormatCopiesOnlyAReadableCheckpoint(t *testing.T) {
	const start, complete = "\x01", "\xff"
	for name, test := range map[string]struct {
		storedLimit, expectedLimit uint64 // 0 means no checkpoint.
		damageStart, expectedEnd   string
	}{
		"no checkpoint":       {0, 0, "z", complete},
		"intact":              {7, 7, "z", complete},
		"one copy damaged":    {7, 7, "s", complete},
		"both copies damaged": {7, 0, "a", start},
	} {
		t.Run(name, func(t *testing.T) {
			storage := engine.NewMemory()
			source, target := storage.Space(1), storage.Space(2)
			if test.storedLimit != 0 {
				group := Open(Config{Space: source})
				group.state.OracleLimit = test.storedLimit
				write, _ := group.BeginCheckpoint()
				batch := source.NewBatch()
				write(batch)
				batch.Commit()
			}
			storage.Corrupt(1, []byte(test.damageStart))

			importer := RecordFormat{}.NewImporter(target)
			require.Equal(t, test.expectedEnd, string(RecordFormat{}.NewExporter(source).Export([]byte(start), 1, importer.Import)))
			importer.Finish()
			require.Equal(t, test.expectedLimit, Open(Config{Space: target}).state.OracleLimit)
		})
	}
}
