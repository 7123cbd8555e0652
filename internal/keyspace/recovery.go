package keyspace

// RecoveryTimestampSkip is how far the oracle advances after a forced election of the metadata group: 4 trillion
// timestamps of the oracle, or 262,144 read leases.
const RecoveryTimestampSkip Timestamp = 1 << 50
