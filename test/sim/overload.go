package sim

import "github.com/primakv/primakv/internal/keyspace"

// overloadClient gives a client the effects of more load than a simulation can run: the nodes queue its
// requests, and other transactions fill its window of one shard.
func (s *simulation) overloadClient(*machine) func() {
	random := s.scheduler.Rand()
	c := drawOne(random, s.clients)
	window, requestCount := c.router.GetWindow(keyspace.GroupID(1+random.IntN(s.settings.shardCount))), 0
	for ; window.IsOpen(); requestCount++ {
		window.Enter()
	}
	c.overloadCount++
	return func() {
		c.overloadCount--
		for range requestCount {
			window.Leave()
		}
	}
}

// IsFull makes a loadcontrol.Queue hold the caller's requests.
func (r responder) IsFull() bool { return r.caller.overloadCount > 0 }
