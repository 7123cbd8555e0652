package shard

import "github.com/primakv/primakv/api/wire"

// prefetchCommandCount is the number of commands whose data fits the processor's first-level cache.
const prefetchCommandCount = 32

// prefetcher holds the scratch space of Shard.prefetch.
type prefetcher struct {
	txns []*preparedTxn
	keys [][]byte
	sum  byte // Never read. It keeps the compiler from removing the loads.
}

// prefetch loads the memory that commands will touch and changes nothing. Applying a command is a
// chain of dependent cache misses. Each loop here takes one step of all chains, so their misses
// overlap. See journal/apply-path.md.
func (s *Shard) prefetch(commands []*wire.ShardCommand) {
	p := &s.prefetcher
	for _, command := range commands {
		if command.Commit != nil || command.Finalize != nil {
			if txn := s.locks.getTxn(getDecisionID(command).StartTS); txn != nil {
				p.txns = append(p.txns, txn)
			}
		}
	}
	for _, txn := range p.txns {
		p.sum += byte(len(txn.prewrite.Mutations)+len(txn.waiters)+txn.index) + byte(txn.record.Participants[0]) + byte(txn.inlineLock[0].node.hash)
	}
	for _, txn := range p.txns {
		p.addKeys(txn.prewrite.Mutations)
	}
	writeCount := len(p.keys)
	for _, command := range commands {
		p.addKeys(command.Prewrite.GetMutations())
	}
	for _, key := range p.keys {
		p.sum += key[0]
	}
	s.store.Prefetch(p.keys, writeCount)
	clear(p.txns)
	clear(p.keys)
	p.txns, p.keys = p.txns[:0], p.keys[:0]
}

// prefetchMutations loads the next keys of a large transaction if those before index were the last
// to be loaded.
func (s *Shard) prefetchMutations(mutations []*wire.Mutation, index int) {
	if p := &s.prefetcher; index > 0 && index%prefetchCommandCount == 0 {
		p.addKeys(mutations[index:])
		s.store.Prefetch(p.keys, 0)
		clear(p.keys)
		p.keys = p.keys[:0]
	}
}

// addKeys leaves out most keys of a large transaction, which would not stay cached.
func (p *prefetcher) addKeys(mutations []*wire.Mutation) {
	for _, mutation := range mutations[:min(len(mutations), prefetchCommandCount)] {
		p.keys = append(p.keys, mutation.Key)
	}
}
