package cells

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// newRetiredService has no store, so a test fails if it needs one. Every room's home is the cell "other".
func newRetiredService() *Service {
	newNode := func(name, region string) node {
		return node{Node: store.Node{Node: protocol.Node{Name: name, Incarnation: name}}, Region: region}
	}
	draining, swept := newNode("draining", "east"), newNode("swept", "east")
	draining.IsDraining, swept.IsSwept = true, true
	return &Service{
		config:   Config{Name: "own", Region: "east"},
		state:    cell.State{Name: "own", Maps: []cell.Map{{Cells: []cell.Cell{{Name: "own", StoreID: "1"}, {Name: "other", StoreID: "2", Weight: 1}}}}},
		contacts: map[string]*contact{"2": {status: status{Nodes: []node{swept, draining, newNode("far", "west"), newNode("near", "east")}}}},
	}
}

func TestHelloIsRoutedWithoutTheStore(t *testing.T) {
	for name, test := range map[string]struct {
		hello    protocol.Hello
		expected string
	}{
		"join":                       {expected: "near"},
		"join after a silent node":   {hello: protocol.Hello{Suspects: []string{"near"}}, expected: "far"},
		"join after two":             {hello: protocol.Hello{Suspects: []string{"near", "far"}}, expected: "draining"},
		"resume of the other cell":   {hello: protocol.Hello{StoreID: "key.2", Redirected: true}, expected: "near"},
		"resume of this cell":        {hello: protocol.Hello{StoreID: "key.1"}},
		"resume of an unknown store": {hello: protocol.Hello{StoreID: "key.3"}},
	} {
		target, err := newRetiredService().RouteHello(t.Context(), test.hello, "algebra")
		require.NoError(t, err, name)
		if test.expected == "" {
			require.Nil(t, target, name)
		} else {
			require.Equal(t, test.expected, target.Name, name)
		}
	}
}
