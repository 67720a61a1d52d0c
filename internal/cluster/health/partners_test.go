package health_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
)

// selectAllPartners returns the partners of each of nodeCount nodes, which prefer those in another of zoneCount zones.
func selectAllPartners(nodeCount, zoneCount int) (partners [][]int) {
	getKey := func(node int) string { return fmt.Sprint("ws://node-", node) }
	zones := map[string]string{}
	for node := range nodeCount {
		zones[getKey(node)] = fmt.Sprint(node % zoneCount)
	}
	for self := range nodeCount {
		var others []int
		for node := range nodeCount {
			if node != self {
				others = append(others, node)
			}
		}
		partners = append(partners, health.SelectPartners(health.NewRing(zones), getKey(self), others, getKey, func(node int) bool { return node%zoneCount != self%zoneCount }))
	}
	return partners
}

func TestPartnersAreMutualWithoutZones(t *testing.T) {
	for _, nodeCount := range []int{2, health.PartnerCount + 1, health.PartnerCount + 2, 100} {
		all := selectAllPartners(nodeCount, 1)
		for self, partners := range all {
			require.Len(t, partners, min(nodeCount-1, health.PartnerCount))
			for _, partner := range partners {
				require.Contains(t, all[partner], self)
			}
		}
	}
}

func TestAddedNodeChangesFewPartners(t *testing.T) {
	before, after, changedCount := selectAllPartners(100, 1), selectAllPartners(101, 1), 0
	for self, partners := range before {
		changedCount += len(slices.DeleteFunc(partners, func(partner int) bool { return slices.Contains(after[self], partner) }))
	}
	require.Equal(t, health.PartnerCount, changedCount)
}

func TestMostPartnersAreInAnotherZone(t *testing.T) {
	for _, zoneCount := range []int{2, 3} {
		for self, partners := range selectAllPartners(60, zoneCount) {
			require.Len(t, partners, health.PartnerCount)
			require.GreaterOrEqual(t, len(slices.DeleteFunc(partners, func(node int) bool { return node%zoneCount == self%zoneCount })), health.PartnerCount-2)
		}
	}
}

func TestEachNodeIsThePartnerOfEquallyManyNodesOfAnotherZone(t *testing.T) {
	const zoneCount = 3
	for _, nodeCount := range []int{30, 59, 60, 61, 200} {
		counts := make([]int, nodeCount)
		for self, partners := range selectAllPartners(nodeCount, zoneCount) {
			for _, partner := range partners {
				if self%zoneCount == 0 && partner%zoneCount != 0 {
					counts[partner]++
				}
			}
		}
		for node, count := range counts {
			if node%zoneCount != 0 {
				require.InDelta(t, health.PartnerCount/2-1, count, float64(min(nodeCount%zoneCount, 1)), "node %d of %d", node, nodeCount)
			}
		}
	}
}
