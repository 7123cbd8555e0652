package jobqueue_test

import (
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

func init() { jobqueue.StartTestCluster = primakvtest.StartCluster }
