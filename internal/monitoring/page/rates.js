// Derives rates and latency quantiles from the cumulative counters of successive cluster views.

const counterNames = ["commits", "aborts", "conflicts", "reads", "refusals"];

// Returns the rates per second between two reports of one group, or null if they are not comparable.
function computeGroupRates(previous, current) {
  const seconds = (current.clockMs - previous?.clockMs) / 1000;
  if (!(seconds > 0) || previous.leaderNodeId !== current.leaderNodeId || previous.term !== current.term) {
    return null;
  }
  const rates = Object.fromEntries(counterNames.map((name) => [name, (current[name] - previous[name]) / seconds]));
  rates.latencyCounts = (current.latencyCounts ?? []).map((count, index) => (count - (previous.latencyCounts?.[index] ?? 0)) / seconds);
  return rates;
}

// Interpolates within a bucket, as Prometheus does. Returns null for an empty histogram.
function computeQuantile(counts, bounds, quantile) {
  let rank = quantile * counts.reduce((sum, count) => sum + count, 0);
  if (rank === 0) {
    return null;
  }
  for (const [index, upperBound] of bounds.entries()) {
    if (rank <= counts[index]) {
      const lowerBound = bounds[index - 1] ?? 0;
      return lowerBound + ((upperBound - lowerBound) * rank) / counts[index];
    }
    rank -= counts[index];
  }
  return bounds.at(-1);
}

// Returns the cluster's rates and quantiles between two views, and each group's rates in byGroup.
// The cluster's rates are null if a shard's leader is new or has not reported: a partial sum would
// look like a drop in traffic.
export function computeRates(previous, current) {
  const byGroup = current.groups.map((group) => computeGroupRates(previous?.groups[group.group], group));
  const known = byGroup.filter((rates) => rates !== null);
  const isComplete = known.length > 0 && current.groups.slice(1).every((shard) => shard.leaderNodeId === 0 || byGroup[shard.group]);
  const sumRates = (getRate) => known.reduce((sum, rates) => sum + (getRate(rates) ?? 0), 0);
  const bounds = current.latencyBoundsMs;
  const counts = Array.from({ length: bounds.length + 1 }, (_, index) => sumRates((rates) => rates.latencyCounts[index]));
  const total = Object.fromEntries(counterNames.map((name) => [name, isComplete ? sumRates((rates) => rates[name]) : null]));
  return { byGroup, total: { ...total, p50: computeQuantile(counts, bounds, 0.5), p99: computeQuantile(counts, bounds, 0.99) } };
}
