package engine

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/durable"
	"github.com/primakv/primakv/test/slowtest"
)

// storeState holds the value of "key" in each of the spaces 1 to 3.
type storeState [3]string

// crashImage is a disk after a crash. It must recover to the state at durableIndex or to a later one.
type crashImage struct {
	disk         *vfs.MemFS
	durableIndex int
	flushedIndex int // Like durableIndex, but without the effect of DropSpace.
}

// crashRecorder collects the distinct crash images before each write operation on disk.
type crashRecorder struct {
	t                          *testing.T
	disk                       *vfs.MemFS
	states                     []storeState
	durableIndex, flushedIndex atomic.Int64

	mutex  sync.Mutex
	random *rand.Rand
	images map[string]crashImage
}

func listEngineFiles(t *testing.T, disk vfs.FS) []string {
	names, err := disk.List("engine")
	assert.NoError(t, err)
	slices.Sort(names)
	return names
}

func readCurrentManifest(t *testing.T, disk vfs.FS) (path string, content []byte) {
	name, err := atomicfs.ReadMarker(disk, "engine", "manifest")
	assert.NoError(t, err)
	content, err = durable.ReadFile(disk, "engine/"+name)
	assert.NoError(t, err)
	return "engine/" + name, content
}

// listRecordBounds returns 0 and the end offset of each intact record of manifest.
func listRecordBounds(manifest []byte) []int {
	bounds := []int{0}
	for reader := record.NewReader(bytes.NewReader(manifest), 0); ; bounds = append(bounds, int(reader.Offset())) {
		edit, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, edit)
		}
		if err != nil {
			return bounds
		}
	}
}

func (r *crashRecorder) captureImages() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, crash := range []struct {
		unsyncedPercent int
		keepsRemovals   bool // CrashClone reverts the unsynced ones.
	}{{0, false}, {0, true}, {50, false}, {100, true}} {
		image := crashImage{durableIndex: int(r.durableIndex.Load()), flushedIndex: int(r.flushedIndex.Load())}
		existingNames := listEngineFiles(r.t, r.disk)
		image.disk = r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: crash.unsyncedPercent, RNG: r.random})
		existingNames = append(existingNames, listEngineFiles(r.t, r.disk)...)
		_, manifest := readCurrentManifest(r.t, image.disk)
		identity := fmt.Sprintf("%d %x", image.durableIndex, manifest)
		for _, name := range listEngineFiles(r.t, image.disk) {
			if crash.keepsRemovals && !slices.Contains(existingNames, name) {
				assert.NoError(r.t, image.disk.Remove("engine/"+name))
			} else {
				identity += name
			}
		}
		assert.NoError(r.t, durable.SyncDirectory(image.disk, "engine"))
		r.images[identity] = image
	}
}

// recordCrashImages runs flushes, compactions, excisions and restarts.
func recordCrashImages(t *testing.T, maxManifestSize int64) *crashRecorder {
	r := &crashRecorder{t: t, disk: vfs.NewCrashableMem(), states: []storeState{{}}, random: rand.New(rand.NewPCG(1, 1)), images: map[string]crashImage{}}
	var isCreated atomic.Bool // The server discards a store whose creation was interrupted.
	config := PebbleConfig{Directory: "engine", maxManifestSize: maxManifestSize}
	config.fileSystem = errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isCreated.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			r.captureImages()
		}
		return nil
	}))
	engine := openEngine(t, config)
	isCreated.Store(true)
	appendState := func(id SpaceID, value string) {
		state := r.states[len(r.states)-1]
		state[id-1] = value
		r.states = append(r.states, state)
	}
	writeValue := func(id SpaceID) {
		value := fmt.Sprint("value ", len(r.states))
		appendState(id, value)
		batch := engine.Space(id).NewBatch()
		batch.Set([]byte("key"), []byte(value))
		batch.Commit()
	}
	markDurable := func() {
		r.durableIndex.Store(int64(len(r.states) - 1))
		r.captureImages()
	}
	markFlushed := func() {
		r.flushedIndex.Store(int64(len(r.states) - 1))
		markDurable()
	}
	restartEngine := func() {
		require.NoError(t, engine.Close())
		engine = openEngine(t, config)
		markFlushed()
	}

	for range 2 {
		writeValue(1)
		writeValue(2)
		engine.Flush()
		markFlushed()
	}
	// This sets the sequence number of the flush count to 0, so that it is visible in each prefix of the manifest.
	require.NoError(t, engine.db.Compact(t.Context(), flushCountRegion.start, encodeEnd(2, nil), false))
	writeValue(3)
	require.NoError(t, engine.db.Flush()) // As for a full memtable.
	restartEngine()
	iterator := engine.Space(1).NewIterator(nil, nil) // It delays the deletion of the excised tables.
	require.True(t, iterator.First())
	appendState(2, "")
	engine.DropSpace(2)
	markDurable()
	iterator.Close()
	writeValue(1)
	engine.Flush()
	markFlushed()
	restartEngine()
	require.NoError(t, engine.Close())
	return r
}

// listManifestDamages returns damaged copies of manifest by their descriptions.
func listManifestDamages(manifest []byte) map[string][]byte {
	damages := map[string][]byte{}
	bounds := listRecordBounds(manifest)
	for index, end := range bounds[1:] {
		start := bounds[index]
		offsets := []int{start}
		if os.Getenv(slowtest.Variable) == "1" {
			offsets = append(offsets, start+4, start+5, start+6, start+7, (start+end)/2, end-1) // Length, type and payload.
			damages[fmt.Sprint("zeroed record at ", start)] = slices.Concat(manifest[:start], make([]byte, end-start), manifest[end:])
		}
		for _, offset := range offsets {
			damages[fmt.Sprint("truncation at ", offset)] = manifest[:offset]
			damages[fmt.Sprint("flipped bit at ", offset)] = flipBitAt(offset)(bytes.Clone(manifest))
		}
	}
	return damages
}

// cloneWithManifest returns a copy of disk with the given current manifest. Without hasMarker, it is a directory of an earlier release.
func cloneWithManifest(t *testing.T, disk *vfs.MemFS, manifest []byte, hasMarker bool) PebbleConfig {
	config := damageFixture{disk: disk}.damageCopy(t, nil)
	path, _ := readCurrentManifest(t, config.fileSystem)
	require.NoError(t, durable.WriteFile(config.fileSystem, path, manifest))
	for _, name := range listEngineFiles(t, config.fileSystem) {
		if !hasMarker && strings.Contains(name, manifestEndMarker) {
			require.NoError(t, config.fileSystem.Remove("engine/"+name))
		}
	}
	return config
}

func (r *crashRecorder) verifyImage(t *testing.T, image crashImage, hasMarker bool) {
	const noDamage = "no damage"
	_, intact := readCurrentManifest(t, image.disk)
	manifests := listManifestDamages(intact)
	manifests[noDamage] = intact
	for damage, manifest := range manifests {
		config := cloneWithManifest(t, image.disk, manifest, hasMarker)
		names := listEngineFiles(t, config.fileSystem)
		description := fmt.Sprint(damage, ", record bounds ", listRecordBounds(intact), ", files ", names)
		engine, err := OpenPebble(config)
		if err != nil && damage != noDamage {
			require.ErrorIs(t, err, ErrCorrupt, description)
			require.Equal(t, names, listEngineFiles(t, config.fileSystem), description)
			continue
		}
		require.NoError(t, err, description)
		// An earlier release leaves no evidence of a DropSpace after the last Flush. The space may return, intact or damaged.
		mayRevertDrop := !hasMarker && damage != noDamage
		var state storeState
		for index := range state {
			err := CatchDamage(func() {
				value, _ := engine.Space(SpaceID(index+1)).Get([]byte("key"), nil)
				state[index] = string(value)
			})
			if !mayRevertDrop || r.states[image.durableIndex][index] != "" {
				assert.NoError(t, err, description)
			}
		}
		require.NoError(t, engine.Close())
		firstIndex := image.durableIndex
		if mayRevertDrop {
			firstIndex = image.flushedIndex
		}
		require.Contains(t, r.states[firstIndex:], state, description)
	}
}

func TestManifestDamageAfterEachCrashPointLosesNoDurableData(t *testing.T) {
	for name, maxManifestSize := range map[string]int64{"rotation at start": 0, "rotation while running": 1} {
		recorder := recordCrashImages(t, maxManifestSize)
		for _, hasMarker := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", hasMarker=", hasMarker), func(t *testing.T) {
				t.Parallel()
				t.Log(len(recorder.images), "crash images")
				for _, identity := range slices.Sorted(maps.Keys(recorder.images)) {
					recorder.verifyImage(t, recorder.images[identity], hasMarker)
				}
			})
		}
	}
}

const manifestBlockSize = 32 << 10

// Pebble decodes the first chunks of such an edit before it finds that the last is missing.
func TestTornEditOfSeveralBlocksIsNoDamage(t *testing.T) {
	disk := newDamageFixture(t).disk
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: disk})
	_, synced := readCurrentManifest(t, disk)
	setKey(engine.Space(3), strings.Repeat("k", manifestBlockSize))
	require.NoError(t, engine.db.Flush())
	require.NoError(t, engine.Close())
	_, manifest := readCurrentManifest(t, disk)
	require.Greater(t, len(manifest), 2*manifestBlockSize)
	for _, size := range []int{len(synced), len(synced) + 1, manifestBlockSize - 1, manifestBlockSize, manifestBlockSize + 1, 2 * manifestBlockSize, len(manifest) - 1} {
		engine := openEngine(t, cloneWithManifest(t, disk, manifest[:size], true))
		requireIntactSpaces(t, engine, 0, 1, 2)
		require.NoError(t, engine.Close())
	}
}

// Pebble takes up to 18 zeros at the end of a block for padding, and then skips the rest of the record that started there.
func TestManifestRecordNearEndOfBlock(t *testing.T) {
	const headerSize = 7
	disk := newDamageFixture(t).disk
	for remainingSize := range 24 {
		var manifest bytes.Buffer
		writer := record.NewWriter(&manifest)
		for _, size := range []int{manifestBlockSize - headerSize - remainingSize, 100, 100} {
			_, err := writer.WriteRecord(bytes.Repeat([]byte{1}, size))
			require.NoError(t, err)
		}
		engine := &Pebble{config: cloneWithManifest(t, disk, manifest.Bytes(), true), flushSyncs: newFlushSyncs()}
		current := &manifestFile{name: manifestPrefix + "000001"}
		current.syncedSize.Store(int64(manifest.Len()))
		engine.manifestEnd.current.Store(current)
		require.NoError(t, engine.storeManifestEnd())
		isComplete, err := engine.hasManifestAllDeletions()
		require.NoError(t, err)
		require.True(t, isComplete, "remainingSize %d", remainingSize)

		clear(manifest.Bytes()[manifestBlockSize-remainingSize : manifestBlockSize])
		require.NoError(t, durable.WriteFile(engine.config.fileSystem, "engine/"+current.name, manifest.Bytes()))
		isComplete, err = engine.hasManifestAllDeletions()
		require.NoError(t, err)
		require.Equal(t, remainingSize < headerSize, isComplete, "remainingSize %d", remainingSize)
	}
}
