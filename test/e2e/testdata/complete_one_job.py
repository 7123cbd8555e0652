"""Claims one job with a lease of 1 s, and completes it. The arguments are the prefix, the tenant and the endpoint."""

import sys

sys.path.insert(0, "../../examples/python")
from gateway import Gateway
from jobqueue import Queue

queue = Queue(Gateway(sys.argv[3:]), sys.argv[1], sys.argv[2], lease_seconds=1)
queue.complete_job(queue.wait_and_claim())
