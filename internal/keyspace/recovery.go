package keyspace

// RecoveryTimestampSkip is how far the oracle advances in each generation: 4 trillion timestamps of the oracle,
// or 262,144 read leases.
const RecoveryTimestampSkip Timestamp = 1 << 50

// MaxOracleFloorLag is how far the oracle may advance past the OracleFloor of the cluster map before that follows.
const MaxOracleFloorLag = RecoveryTimestampSkip / 8

// The high bits of a Raft term are its generation, which is 0 until the cluster's first recovery.
const generationShift = 24

// MaxGeneration keeps terms within 63 bits.
const MaxGeneration = 1<<(63-generationShift) - 1

// GetGeneration returns the generation of term.
func GetGeneration(term uint64) uint64 { return term >> generationShift }

// GetFirstTerm returns the lowest term of generation.
func GetFirstTerm(generation uint64) uint64 { return generation << generationShift }
