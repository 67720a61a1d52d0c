// Package storecall carries out the store effects of a cluster.Agent, for the node and the simulator.
package storecall

import (
	"context"
	"fmt"

	"github.com/go-json-experiment/json"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
)

// Execute makes the call that effect names. It returns the input for the agent, which is nil if the
// agent expects none, and the store's error.
func Execute(ctx context.Context, target store.Store, effect cluster.Effect) (cluster.Input, error) {
	switch effect := effect.(type) {
	case cluster.RenewLease:
		revision, err := target.RenewLease(ctx, effect.Incarnation)
		if err != nil {
			return nil, err
		}
		return cluster.RenewLeaseResult{Revision: revision, RequestedAt: effect.RequestedAt}, nil
	case cluster.ListLeases:
		leases, err := target.ListLeases(ctx)
		return cluster.ListLeasesResult{Leases: leases, Err: err}, err
	case cluster.PutNode:
		return cluster.PutNodeResult{}, target.PutNode(ctx, effect.Record)
	case cluster.PutReports:
		return cluster.PutReportsResult{}, putReports(ctx, target, effect)
	case cluster.TakeReports:
		reports, err := target.TakeReports(ctx, effect.Recipient)
		return cluster.TakeReportsResult{Waiting: decodeReports(reports), Err: err}, err
	case cluster.SweepNode:
		return nil, target.SweepNode(ctx, effect.Lapse)
	case cluster.RemoveNode:
		return nil, target.RemoveNode(ctx, effect.Lapse)
	case cluster.GetOwnership:
		ownership, err := target.GetOwnership(ctx, effect.Room)
		return cluster.GetOwnershipResult{Room: effect.Room, Ownership: ownership, Err: err}, err
	case cluster.Claim:
		result, err := target.Claim(ctx, effect.Claim)
		return cluster.ClaimResult{Room: effect.Claim.Room, Result: result, Err: err}, err
	default:
		panic(fmt.Sprintf("storecall: %T is not a store effect", effect))
	}
}

// putReports writes a hash in base64. Package encoding/json would write an array of numbers, which is almost three times as long.
func putReports(ctx context.Context, target store.Store, effect cluster.PutReports) (err error) {
	reports := make(map[string][]byte, len(effect.Reports))
	for recipient, rooms := range effect.Reports {
		if reports[recipient], err = json.Marshal(rooms); err != nil {
			return fmt.Errorf("encode the report for %s: %w", recipient, err)
		}
	}
	return target.PutReports(ctx, effect.Sender, reports)
}

// decodeReports skips a malformed report, so that it cannot block the others.
func decodeReports(reports [][]byte) (waiting []cluster.WaitingRoom) {
	for _, data := range reports {
		var rooms []cluster.WaitingRoom
		if json.Unmarshal(data, &rooms) == nil {
			waiting = append(waiting, rooms...)
		}
	}
	return waiting
}
