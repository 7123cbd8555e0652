package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/multiraft"
)

// replaceLossesWithDamage returns the faults of a run that damages tables. A damaged replica cannot
// rebuild another, so such a run loses no disk.
func replaceLossesWithDamage(enabled []fault) []fault {
	victims := map[keyspace.GroupID]*machine{}
	damage := fault{"damaged table", func(s *simulation, target *machine) func() { return s.damageTable(target, victims) }}
	isLoss := func(f fault) bool {
		return slices.Contains([]string{"empty or old disk", "lost machine", "stale majority", "former host"}, f.name)
	}
	return append(slices.DeleteFunc(enabled, isLoss), damage, damage)
}

// damageTable makes a part of one replica unreadable, which a read or the later scrub finds. victims holds
// the one machine on which each group may be damaged.
func (s *simulation) damageTable(target *machine, victims map[keyspace.GroupID]*machine) func() {
	random, storage := s.scheduler.Rand(), target.disk.engine
	for _, space := range storage.ListSpaces() {
		state, err := multiraft.ReadState(storage.Space(space))
		if state != nil && err == nil && cmp.Or(victims[state.Group], target) == target && random.IntN(2) == 0 {
			s.logf("space %d of %s, for group %d, is damaged", space, target.address, state.Group)
			victims[state.Group] = target
			storage.Corrupt(space, []byte{'a' + byte(random.IntN(26))})
		}
	}
	return target.scrubPeriodically
}

func (m *machine) scrubPeriodically() {
	m.disk.engine.Scrub()
	m.sim.scheduler.After(3*time.Second, m.scrubPeriodically)
}
