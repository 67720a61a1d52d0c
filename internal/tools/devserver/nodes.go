package devserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// restartTimeout covers a node's drain and its start.
const restartTimeout = time.Minute

// Process is the part of localcluster.Process that the fault buttons use.
type Process interface {
	Start(ctx context.Context) error
	Terminate(ctx context.Context) error
	Kill()
	Pause()
	Resume()
	IsRunning() bool
	IsActive() bool
}

// Node is one node of the cluster.
type Node struct {
	Name     string
	URL      string
	AdminURL string
	Process  Process
}

type nodeStatus struct {
	Name  string `json:"name"`
	State string `json:"state"`
}

type clusterStatus struct {
	Nodes []nodeStatus `json:"nodes"`
	Rooms []roomStatus `json:"rooms"`
}

func (s *Server) handleCluster(response http.ResponseWriter, _ *http.Request) {
	status := clusterStatus{Nodes: []nodeStatus{}, Rooms: []roomStatus{}}
	for index := range s.rooms {
		status.Rooms = append(status.Rooms, s.rooms[index].listRooms()...)
	}
	for _, node := range s.config.Nodes {
		status.Nodes = append(status.Nodes, nodeStatus{Name: node.Name, State: describeState(node.Process)})
	}
	writeJSON(response, status)
}

func describeState(process Process) string {
	switch {
	case process.IsActive():
		return "running"
	case process.IsRunning():
		return "paused"
	default:
		return "stopped"
	}
}

// handleNodeAction responds when the action is complete.
func (s *Server) handleNodeAction(response http.ResponseWriter, request *http.Request) {
	name := request.PathValue("node")
	index := slices.IndexFunc(s.config.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		http.Error(response, fmt.Sprintf("node %q does not exist", name), http.StatusNotFound)
		return
	}
	process := s.config.Nodes[index].Process
	switch action := request.PathValue("action"); action {
	case "kill":
		process.Kill()
	case "pause":
		process.Pause()
	case "resume":
		process.Resume()
	case "restart":
		// Canceling Terminate would turn the drain into a kill when the page is closed.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), restartTimeout)
		defer cancel()
		if err := errors.Join(process.Terminate(ctx), process.Start(ctx)); err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
		}
	default:
		http.Error(response, fmt.Sprintf("action is %q, expected kill, pause, resume or restart", action), http.StatusNotFound)
	}
}
