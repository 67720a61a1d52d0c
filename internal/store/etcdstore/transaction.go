package etcdstore

import (
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// transaction is an etcd transaction.
type transaction struct {
	conditions           []clientv3.Cmp
	onSuccess, onFailure []clientv3.Op
	// timeout defaults to requestTimeout.
	timeout time.Duration
}

func (t transaction) toOperation() clientv3.Op {
	return clientv3.OpTxn(t.conditions, t.onSuccess, t.onFailure)
}

// outcome is the result of a transaction.
type outcome struct {
	succeeded bool
	// revision is the store's revision after the transaction.
	revision int64
	// responses has one element for each operation of the branch that ran.
	responses []*etcdserverpb.ResponseOp
}

// getEntries returns what the operation at index read.
func (o outcome) getEntries(index int) []*mvccpb.KeyValue {
	return o.responses[index].GetResponseRange().GetKvs()
}

// getValue returns the value of the key that the operation at index read, or "" if it is missing.
func (o outcome) getValue(index int) string {
	if entries := o.getEntries(index); len(entries) > 0 {
		return string(entries[0].Value)
	}
	return ""
}

// getModRevision returns the revision of the last write of the key that the operation at index read, or 0.
func (o outcome) getModRevision(index int) int64 {
	if entries := o.getEntries(index); len(entries) > 0 {
		return entries[0].ModRevision
	}
	return 0
}

// hasValue reports whether the operation at index read one key that holds value.
func (o outcome) hasValue(value string) bool {
	entries := o.getEntries(0)
	return len(entries) == 1 && string(entries[0].Value) == value
}

// getNested returns the outcome of the nested transaction at index.
func (o outcome) getNested(index int) outcome {
	nested := o.responses[index].GetResponseTxn()
	return outcome{succeeded: nested.Succeeded, revision: o.revision, responses: nested.Responses}
}

func requireValue(key, value string) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(key), "=", value)
}

// requireRevision compares the revision of the last write of key, which is 0 for a missing key.
func requireRevision(key, operator string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), operator, revision)
}

func requireMissing(key string) clientv3.Cmp {
	return requireRevision(key, "=", 0)
}

// requireOptionalValue is requireValue, or requireMissing for an empty value.
func requireOptionalValue(key, value string) clientv3.Cmp {
	if value == "" {
		return requireMissing(key)
	}
	return requireValue(key, value)
}
