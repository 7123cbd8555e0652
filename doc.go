// Package primakv is the Go client of PrimaKV, a sharded, replicated, transactional key-value store.
//
// [Open] a [Client] once and share it between goroutines. [Client.Update] runs a function in a
// strictly serializable transaction and reruns it after conflicts and leader changes.
// [Client.View] does the same for reads. [Client.Begin] leaves retries to the caller.
//
// # Keys and shards
//
// Keys are non-empty byte strings in byte order. A key's shard is a hash of its first non-empty
// {tag}, or of the whole key if it has none. A transaction may use any shards. A scan of a prefix
// that contains a complete tag reads one shard, and any other scan merges all of them.
//
// # Contended keys
//
// Transactions that read and write the same key commit one at a time. [Txn.Add] lets counters be
// updated concurrently, and [ScanOptions].SkipLocked gives concurrent workers different entries.
//
// [Txn.Watch] and [Client.WaitForEntry] wait for a change or for such an entry without polling.
//
// # Errors
//
// Test errors with [errors.Is]. If a read or a commit fails with [ErrConflict], [ErrTxnAborted],
// [ErrOverloaded] or [ErrUnavailable], the transaction did not and cannot commit. After
// [ErrOutcomeUnknown] it may have committed: see [OutcomeUnknownError].
//
// From [Client.Abort], [Client.Resolve], [Client.GetStatus] and [Txn.Rollback], ErrOverloaded,
// ErrUnavailable and the end of the context say nothing about the outcome. Repeat the call.
package primakv
