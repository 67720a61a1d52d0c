package cells

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// newRetiredService has no store, so a test fails if it needs one, and its calls of the other cell fail. Every room's home is the cell "other".
func newRetiredService() *Service {
	newNode := func(name, region string) node {
		return node{Node: store.Node{Node: protocol.Node{Name: name, Incarnation: name}}, Region: region}
	}
	draining, swept := newNode("draining", "east"), newNode("swept", "east")
	draining.IsDraining, swept.IsSwept = true, true
	return &Service{
		config:   Config{Name: "own", Region: "east", CallPeer: func(context.Context, time.Duration, string, any, any) error { return context.DeadlineExceeded }},
		state:    cell.State{Name: "own", Maps: []cell.Map{{Cells: []cell.Cell{{Name: "own", StoreID: "1"}, {Name: "other", StoreID: "2", Weight: 1}}}}},
		contacts: map[string]*contact{"2": {status: status{Nodes: []node{swept, draining, newNode("far", "west"), newNode("near", "east")}}}},
	}
}

func TestHelloIsRoutedWithoutTheStore(t *testing.T) {
	for name, test := range map[string]struct {
		hello    protocol.Hello
		claims   auth.Claims
		expected string
	}{
		"join":                              {expected: "near"},
		"join that names a region":          {claims: auth.Claims{Region: "west"}, expected: "far"},
		"join that names an unknown region": {claims: auth.Claims{Region: "north"}, expected: "near"},
		"join that names a node":            {claims: auth.Claims{Node: "far"}, expected: "far"},
		"join after a silent node":          {hello: protocol.Hello{Suspects: []string{"near"}}, expected: "far"},
		"join after two":                    {hello: protocol.Hello{Suspects: []string{"near", "far"}}, expected: "draining"},
		"resume of the other cell":          {hello: protocol.Hello{StoreID: "key.2", Redirected: true}, expected: "near"},
		"resume of this cell":               {hello: protocol.Hello{StoreID: "key.1"}},
		"resume of an unknown store":        {hello: protocol.Hello{StoreID: "key.3"}},
	} {
		target, err := newRetiredService().RouteHello(t.Context(), test.hello, "algebra", test.claims)
		require.NoError(t, err, name)
		if test.expected == "" {
			require.Nil(t, target, name)
		} else {
			require.Equal(t, test.expected, target.Name, name)
		}
	}
}

func TestJoinIsNotRedirectedToAFullNode(t *testing.T) {
	newRecord := func(name string, load int64, isOverloaded bool) store.NodeRecord {
		return store.NodeRecord{Node: store.Node{Node: protocol.Node{Name: name, Incarnation: name}}, Load: load, Capacity: 100, Overloaded: isOverloaded}
	}
	other := &Service{config: Config{Name: "other"}, nodes: map[string]node{}}
	other.RecordUpdate(store.Update{Nodes: []store.NodeRecord{newRecord("full", 100, false), newRecord("overloaded", 0, true), newRecord("spare", 99, false)}})
	s := newRetiredService()
	s.contacts["2"].status.Nodes = other.listNodes()
	for index := range 20 {
		target, err := s.RouteHello(t.Context(), protocol.Hello{}, fmt.Sprint("room-", index), auth.Claims{})
		require.NoError(t, err)
		require.Equal(t, "spare", target.Name)
	}
}
