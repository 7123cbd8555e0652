package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/primakv/primakv/internal/bench/claim"
)

const (
	postgresPoolSize = 128
	nobodyID         = 65534 // The user and group that run PostgreSQL for root, which it refuses.

	// With these settings a commit waits for the WAL flush on the primary and on either standby.
	postgresSettings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 300
shared_buffers = 4GB
max_wal_size = 8GB
checkpoint_timeout = 15min
wal_keep_size = 1GB
random_page_cost = 1.1
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (standby1, standby2)'
`
)

var postgresPrograms = []string{"initdb", "postgres", "pg_basebackup"}

type postgresStore struct{ pool *pgxpool.Pool }

func startPostgresClaims(ctx context.Context, c *config, servers *serverGroup) (claimRunner, error) {
	pool, err := openPostgresPool(ctx, servers, fmt.Sprint("pool_max_conns=", postgresPoolSize))
	if err != nil {
		return nil, err
	}
	if err := startPostgres(ctx, c, servers, pool); err != nil {
		return nil, err
	}
	// A fillfactor of 70 permits heap-only tuple updates.
	_, err = pool.Exec(ctx, "CREATE TABLE kv (k bytea PRIMARY KEY, v bytea NOT NULL) WITH (fillfactor = 70)")
	return newPeerRunner(postgresStore{pool}), err
}

// openPostgresPool returns a pool that connects to the primary on demand. parameters is a URL query.
func openPostgresPool(ctx context.Context, servers *serverGroup, parameters string) (*pgxpool.Pool, error) {
	pool, err := pgxpool.New(ctx, fmt.Sprintf("postgres://bench@%s/postgres?sslmode=disable&%s", servers.getAddress(0), parameters))
	if err == nil {
		servers.addClient(pool.Close)
	}
	return pool, err
}

// startPostgres starts a primary and its standbys, and probes them through pool.
func startPostgres(ctx context.Context, c *config, servers *serverGroup, pool *pgxpool.Pool) error {
	if os.Geteuid() == 0 {
		servers.credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		if err := os.Chown(servers.directory, nobodyID, nobodyID); err != nil {
			return err
		}
	}
	if err := servers.runCommand(ctx, "initdb", "-D", "primary", "-U", "bench", "-A", "trust", "--no-locale"); err != nil {
		return err
	}
	if err := servers.appendToFile("primary/postgresql.conf", postgresSettings); err != nil {
		return err
	}
	if err := servers.startServer("primary", "postgres", "-D", "primary", "-p", strconv.Itoa(c.basePort)); err != nil {
		return err
	}
	if err := servers.waitUntilReady(ctx, pool.Ping); err != nil {
		return err
	}
	return startPostgresStandbys(ctx, c, servers, pool)
}

func startPostgresStandbys(ctx context.Context, c *config, servers *serverGroup, pool *pgxpool.Pool) error {
	for index := 1; index < replicaCount; index++ {
		name := fmt.Sprint("standby", index)
		source := fmt.Sprintf("host=127.0.0.1 port=%d user=bench application_name=%s", c.basePort, name)
		if err := servers.runCommand(ctx, "pg_basebackup", "-D", name, "-R", "-c", "fast", "-d", source); err != nil {
			return err
		}
		if err := servers.startServer(name, "postgres", "-D", name, "-p", strconv.Itoa(c.basePort+index)); err != nil {
			return err
		}
	}
	return servers.waitUntilReady(ctx, func(ctx context.Context) error {
		var standbyCount int
		err := pool.QueryRow(ctx, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'").Scan(&standbyCount)
		if err == nil && standbyCount != replicaCount-1 {
			return fmt.Errorf("%d standbys are synchronous, expected %d", standbyCount, replicaCount-1)
		}
		return err
	})
}

func (s postgresStore) WriteBatch(ctx context.Context, entries []claim.Entry) error {
	_, err := s.pool.CopyFrom(ctx, pgx.Identifier{"kv"}, []string{"k", "v"}, pgx.CopyFromSlice(len(entries),
		func(index int) ([]any, error) { return []any{entries[index].Key, entries[index].Value}, nil }))
	return err
}

// ReadBatch plans its query anew each time: a cached plan from before the load would scan the table.
func (s postgresStore) ReadBatch(ctx context.Context, keys [][]byte) ([][]byte, error) {
	rows, _ := s.pool.Query(ctx, "SELECT k, v FROM kv WHERE k = ANY($1)", pgx.QueryExecModeCacheDescribe, keys) // collectValues returns the error.
	values := make([][]byte, len(keys))
	return values, collectValues(rows, keys, values)
}

// collectValues stores the value of each row at the index of its key.
func collectValues(rows pgx.Rows, keys, values [][]byte) error {
	var key, value []byte
	_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
		values[slices.IndexFunc(keys, func(candidate []byte) bool { return bytes.Equal(candidate, key) })] = bytes.Clone(value)
		return nil
	})
	return err
}

// RunClaim uses two pipelined round trips at READ COMMITTED. Row locks acquired in key order
// serialize the claims of one tenant, so there is no deadlock and no retry.
func (s postgresStore) RunClaim(ctx context.Context, keys claim.Keys) (int, error) {
	session, err := s.pool.Acquire(ctx)
	if err != nil {
		return 1, err
	}
	defer session.Release() // Release closes a connection that has an open transaction.
	var reads [claim.ReadKeyCount][]byte
	var readBatch, writeBatch pgx.Batch
	readBatch.Queue("BEGIN")
	readBatch.Queue("SELECT k, v FROM kv WHERE k IN ($1, $2, $3) ORDER BY k FOR UPDATE",
		keys[claim.KindJob], keys[claim.KindQueueHead], keys[claim.KindCounter],
	).Query(func(rows pgx.Rows) error { return collectValues(rows, keys[:], reads[:]) })
	if err := session.SendBatch(ctx, &readBatch).Close(); err != nil {
		return 1, err
	}
	writes, err := claim.ComputeWrites(reads)
	if err != nil {
		return 1, err
	}
	for kind, value := range writes {
		writeBatch.Queue("UPDATE kv SET v = $2 WHERE k = $1", keys[kind], value)
	}
	writeBatch.Queue("COMMIT")
	return 1, session.SendBatch(ctx, &writeBatch).Close()
}
