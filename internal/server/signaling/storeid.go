package signaling

import (
	"fmt"
	"strings"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

// StoreID is the value of protocol.Welcome.StoreID: a hash of the cluster's key, a dot and the store's own id.
// The key outlives a store, so it distinguishes a lost store from another cluster.
type StoreID string

// NewStoreID returns the StoreID of a node that has clusterKey and uses the store with id.
func NewStoreID(clusterKey auth.Key, id string) (StoreID, error) {
	keyHash, err := clusterKey.DeriveSecret("store id")
	return StoreID(fmt.Sprintf("%.16s.%s", keyHash, id)), err
}

// checkHello refuses a Hello that names another store. The key alone may differ, because sessions survive its replacement.
func (s StoreID) checkHello(hello *protocol.Hello) error {
	expectedKeyHash, expectedID, _ := strings.Cut(string(s), ".")
	switch keyHash, id, _ := strings.Cut(hello.StoreID, "."); {
	case hello.StoreID == "" || id == expectedID:
		return nil
	case keyHash == expectedKeyHash:
		return protocol.Errorf(protocol.CodeOtherStore, "store_id %.80q is not this node's", hello.StoreID)
	default:
		return protocol.Errorf(protocol.CodeOtherCluster, "store_id %.80q is not this cluster's", hello.StoreID)
	}
}
