package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// The nodes and the old clients start as builds of the scenario's variant.

// version4Suffix ends the name of each scenario that starts at version4Build, not at upgradeSource.
const version4Suffix = "-from-version4"

// lightRateDivisor gives an old client so small a share of the load that it sends its requests through one node.
const lightRateDivisor = 10

// mixedDuration exceeds the time after which a node reacts to a missing report of its peers or of the metadata leader.
const mixedDuration = 5 * time.Second

func init() {
	for _, name := range []string{"upgrade", "upgrade-contended", "upgrade-crashes"} {
		upgrade := scenario{name: name, nodeCount: 3, shardCount: 8, usesNodes: true, variant: upgradeSource, execute: func(r *run) error {
			return (&rollingUpgrade{run: r, hasCrashes: name == "upgrade-crashes", usesClosedLoops: name == "upgrade"}).runUnderLoad()
		}}
		scenarios = append(scenarios, upgrade)
		if upgradeSource == releasedBuild {
			upgrade.name, upgrade.variant = name+version4Suffix, version4Build
			scenarios = append(scenarios, upgrade)
		}
	}
}

type rollingUpgrade struct {
	*run
	hasCrashes      bool
	usesClosedLoops bool
	nextExecutable  string
	oldClients      []*child
	oldBenchmark    *oldBenchmark // Nil unless usesClosedLoops.

	version4Nodes atomic.Uint64 // Has a bit for each node that may run version4Build.
}

// runUnderLoad upgrades, rolls back, upgrades and finalizes. Without crashes, no queue operation may fail, and no transaction of a closed loop.
func (u *rollingUpgrade) runUnderLoad() (err error) {
	if u.nextExecutable, err = u.Builder.getExecutable(u.ctx, nodePackage, upgradeTarget); err != nil {
		return err
	}
	config := u.newWorkloadConfig("background", fullMix, max(u.Rate/2, 1))
	if u.usesClosedLoops {
		// An open loop on contended keys overloads a cluster with slow syncs even without a restart.
		config.Mix, config.Rate, config.WorkerCount, config.ForbidsFailures = txnMix{Reads: 15, Scans: 8}, 0, 2, true
	}
	lightConfig := config
	lightConfig.Seed, lightConfig.Rate, lightConfig.WorkerCount = u.random.Uint64(), max(u.Rate/lightRateDivisor, 1), 0
	defer func() { err = errors.Join(err, u.stopOldClients()) }()
	for _, workload := range []*workloadConfig{&config, &lightConfig} {
		client, err := u.startChild(childConfig{Workload: workload})
		if err != nil {
			return err
		}
		u.oldClients = append(u.oldClients, client)
		if err := client.waitUntilReady(u.ctx); err != nil {
			return err
		}
	}
	if u.usesClosedLoops {
		u.oldBenchmark = u.startOldBenchmark()
	}
	config.Seed = u.random.Uint64()
	u.startWorkload(config)
	if u.scenario.variant == version4Build {
		u.version4Nodes.Store(1<<u.NodeCount - 1)
	}
	jobs, err := u.startJobLoad(func() bool { return u.version4Nodes.Load() != 0 })
	if err != nil {
		return err
	}
	err = u.runSteps()
	err = errors.Join(err, jobs.stopAndVerify())
	if failedCount := jobs.failedCount.Load(); failedCount > 0 && !u.hasCrashes {
		err = errors.Join(err, fmt.Errorf("%d queue operations failed, expected none without crashes", failedCount))
	}
	return err
}

func (u *rollingUpgrade) runSteps() error {
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"upgrade", func() error { return u.replaceBinariesSlowly(u.nextExecutable) }},
		{"refusal", u.checkOldClientBlocksFinalization},
		{"rollback", func() error { return u.replaceBinariesSlowly(u.nodeExecutable) }},
		{"upgrade", func() error { return u.replaceBinaries(u.nextExecutable) }},
		{"client_stop", u.stopOldClients},
		{"finalization", u.finalizeUpgrade},
		{"client_refusal", u.checkOldClientIsRefused},
		{"restarts", u.restartFinalizedNodes},
	} {
		u.logger.Print("step: ", step.name)
		start := readClock()
		if err := step.run(); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		u.raiseDuration(step.name+"_ms", start)
	}
	return nil
}

// replaceBinaries restarts one node at a time.
func (u *rollingUpgrade) replaceBinaries(executable string) error {
	for _, node := range u.random.Perm(u.NodeCount) {
		if err := u.replaceBinary(node, executable); err != nil {
			return err
		}
	}
	return nil
}

// replaceBinariesSlowly, in the scenario with closed loops, keeps each mix of the two releases for mixedDuration, under a
// metadata leader with the earlier binary. Every node must then be ready, or an operator could not continue.
func (u *rollingUpgrade) replaceBinariesSlowly(executable string) error {
	if !u.usesClosedLoops || upgradeSource != releasedBuild {
		return u.replaceBinaries(executable)
	}
	leader := u.findLeader(keyspace.MetadataGroup, 0)
	for offset := 1; offset < u.NodeCount; offset++ {
		if err := u.replaceBinary((leader+offset)%u.NodeCount, executable); err != nil {
			return err
		}
		if err := errors.Join(sleep(u.ctx, mixedDuration), u.waitUntil("each node is ready", u.checkReadinessProbes)); err != nil {
			return err
		}
	}
	return u.replaceBinary(leader, executable)
}

// replaceBinary restarts node. With crashes, the other binary opens a killed directory, and is killed in turn.
func (u *rollingUpgrade) replaceBinary(node int, executable string) (err error) {
	isVersion4 := u.scenario.variant == version4Build && executable == u.nodeExecutable
	if isVersion4 {
		u.version4Nodes.Or(1 << node)
	}
	u.cluster.SetExecutable(node, executable)
	if u.hasCrashes {
		err = errors.Join(u.crashNode(node, 0), sleep(u.ctx, drawDuration(u.random, 0, 500*time.Millisecond)), u.crashNode(node, 0))
	} else {
		err = u.restartNode(node)
	}
	err = errors.Join(err, u.waitUntilReady(), u.writeToAllShards())
	if !isVersion4 {
		u.version4Nodes.And(^(1 << node))
	}
	return err
}

func (u *rollingUpgrade) checkReadinessProbes(ctx context.Context) error {
	for _, endpoint := range u.Endpoints {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+endpoint+"/readyz", nil)
		if err != nil {
			return err
		}
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s has the status %s", request.URL, response.Status)
		}
	}
	return nil
}

func (u *rollingUpgrade) checkOldClientBlocksFinalization() error {
	if err := u.waitForUpgrade(func(upgrade *wire.UpgradeStatus) bool {
		return strings.Contains(upgrade.NextStep, "Go clients")
	}); err != nil {
		return err
	}
	if _, err := u.admin.FinalizeUpgrade(u.ctx); err == nil || !strings.Contains(err.Error(), "Go clients") {
		return fmt.Errorf("expected a refusal because of the old client: %w", err)
	}
	return nil
}

// stopOldClients may be repeated.
func (u *rollingUpgrade) stopOldClients() (err error) {
	if u.oldBenchmark != nil {
		err, u.oldBenchmark = u.oldBenchmark.stop(), nil
	}
	for _, client := range u.oldClients {
		client.kill()
	}
	return err
}

// checkOldClientIsRefused expects an error that names the remedy. The client's own timeout has another text.
func (u *rollingUpgrade) checkOldClientIsRefused() error {
	return u.waitUntil("the nodes refuse an old client", func(ctx context.Context) error {
		output, err := runCommand(ctx, u.nodeExecutable, "get", "key", "--endpoints", strings.Join(u.Endpoints, ","))
		if result := fmt.Sprint(output, err); !strings.Contains(result, "upgrade this program") {
			return fmt.Errorf("its result is %q", result)
		}
		return nil
	})
}

func (u *rollingUpgrade) waitForUpgrade(condition func(*wire.UpgradeStatus) bool) error {
	return u.waitUntil("the upgrade has the expected status", func(ctx context.Context) error {
		return u.admin.WaitForStatus(ctx, func(status *wire.ClusterStatus) bool { return condition(status.Upgrade) })
	})
}

// finalizeUpgrade, with crashes, kills the metadata leader after the first step of the finalization, and all nodes after the second.
func (u *rollingUpgrade) finalizeUpgrade() error {
	finalized := make(chan error, 1)
	go func() {
		finalized <- u.waitUntil("the upgrade is finalized", func(ctx context.Context) error {
			_, err := u.admin.FinalizeUpgrade(ctx)
			return err
		})
	}()
	if !u.hasCrashes {
		return <-finalized
	}
	err := errors.Join(
		u.waitForUpgrade(func(s *wire.UpgradeStatus) bool {
			return max(s.PendingVersion, s.ClusterVersion) == clusterversion.Latest
		}),
		u.crashNode(u.findLeader(keyspace.MetadataGroup, 0), 0),
		u.waitForUpgrade(func(s *wire.UpgradeStatus) bool { return s.ClusterVersion == clusterversion.Latest }),
		sleep(u.ctx, drawDuration(u.random, 0, time.Second)))
	u.cluster.KillAll()
	for node := range u.NodeCount {
		err = errors.Join(err, u.restartNode(node))
	}
	return errors.Join(err, <-finalized, u.waitUntilReady())
}

// restartFinalizedNodes makes each node recover the version from its disk, and one from snapshots.
func (u *rollingUpgrade) restartFinalizedNodes() error {
	wiped := u.random.IntN(u.NodeCount)
	if err := errors.Join(u.replaceBinaries(u.nextExecutable), u.cluster.StopNode(wiped), os.RemoveAll(u.cluster.NodeDirectory(wiped)),
		u.restartNode(wiped), u.waitUntilReady(), u.writeToAllShards()); err != nil || upgradeTarget != nextVersionBuild {
		return err
	}
	return u.waitUntil("the rebuilt node applies the new command", func(context.Context) error {
		log, err := os.ReadFile(u.cluster.LogPath(wiped))
		if err == nil && bytes.LastIndex(log, []byte("applying compressed commands")) < bytes.LastIndex(log, []byte("node started")) {
			err = errors.New("its log does not say so")
		}
		return err
	})
}
