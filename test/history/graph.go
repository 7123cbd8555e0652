package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// graph has an edge from each transaction to those that must follow it. The first vertices are the
// transactions, and the rest are points in time.
type graph struct{ edges [][]int }

func (g *graph) addEdge(from, to int) {
	if from != to {
		g.edges[from] = append(g.edges[from], to)
	}
}

// addRealTimeEdges orders each transaction after those that completed before it was invoked. A
// chain with one vertex per completion keeps the number of edges linear.
func (g *graph) addRealTimeEdges(txns []Txn, outcomes outcomeTable) {
	type completion struct {
		at    time.Duration
		index int
	}
	completions := make([]completion, len(txns))
	for index := range txns {
		completions[index] = completion{outcomes.getCompletion(&txns[index]), index}
	}
	slices.SortFunc(completions, func(a, b completion) int { return cmp.Compare(a.at, b.at) })
	g.edges = append(g.edges, make([][]int, len(txns))...)
	for rank, completed := range completions {
		g.addEdge(completed.index, len(txns)+rank)
		if rank > 0 {
			g.addEdge(len(txns)+rank-1, len(txns)+rank)
		}
	}
	for index, txn := range txns {
		earlierCount, _ := slices.BinarySearchFunc(completions, txn.Invoked, func(c completion, at time.Duration) int { return cmp.Compare(c.at, at) })
		if earlierCount > 0 && !outcomes.mayPrecedeStartTS(&txn) {
			g.addEdge(len(txns)+earlierCount-1, index)
		}
	}
}

// checkAcyclic names the transactions of a cycle, if there is one.
func (g *graph) checkAcyclic(txns []Txn) error {
	isVisited, isOnPath := make([]bool, len(g.edges)), make([]bool, len(g.edges))
	var path []int
	var findCycle func(vertex int) []int
	findCycle = func(vertex int) []int {
		if isOnPath[vertex] {
			return path[slices.Index(path, vertex):]
		}
		if isVisited[vertex] {
			return nil
		}
		isVisited[vertex], isOnPath[vertex], path = true, true, append(path, vertex)
		for _, next := range g.edges[vertex] {
			if cycle := findCycle(next); cycle != nil {
				return cycle
			}
		}
		isOnPath[vertex], path = false, path[:len(path)-1]
		return nil
	}
	for vertex := range txns {
		var startTimestamps []uint64
		for _, member := range findCycle(vertex) {
			if member < len(txns) {
				startTimestamps = append(startTimestamps, txns[member].StartTS)
			}
		}
		if startTimestamps != nil {
			return fmt.Errorf("dependency cycle through txns %v", startTimestamps[:min(len(startTimestamps), 20)])
		}
	}
	return nil
}
