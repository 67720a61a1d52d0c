package promises_test

import (
	"net/http"
	"time"
)

// Each of these moves rooms as an operator does, and moderates a student meanwhile. The history has no record of them, so they exempt nothing.
var operatorFaults = faultSet{
	"operator-move": func(i *injection) {
		room, body := drawElement(i.random, i.rooms), ""
		if i.random.IntN(2) == 0 {
			body = `{"node": "` + drawElement(i.random, i.cluster.Nodes).Name + `"}`
		}
		time.AfterFunc(i.random.drawDuration(0, 0.5), func() { room.requestModeration(room.participants[1]) })
		i.sendOperatorRequest("/v1/rooms/"+room.name, adminRequest{method: http.MethodPost, path: "/move", body: body})
	},
	"operator-drain": func(i *injection) {
		room, index := i.lockOwner()
		if room == nil {
			return
		}
		i.nodeLocks[index].Unlock()
		time.AfterFunc(i.random.drawDuration(0, 0.5), func() { room.requestModeration(room.participants[1]) })
		nodePath := "/v1/nodes/" + i.cluster.Nodes[index].Name
		i.sendOperatorRequest(nodePath, adminRequest{method: http.MethodPut, path: "/drain"})
		time.Sleep(i.random.drawDuration(0, 4))
		waitUntil(recoveryTimeout, func() bool {
			return i.sendOperatorRequest(nodePath, adminRequest{method: http.MethodDelete, path: "/drain"}) == http.StatusOK
		})
	},
}

func (i *injection) sendOperatorRequest(resourcePath string, call adminRequest) (status int) {
	i.logFault(call.method + " " + resourcePath + call.path)
	return i.callAdminResource(i.t.Context(), i.drawAdminNode(i.random), resourcePath, call, &struct{}{})
}
