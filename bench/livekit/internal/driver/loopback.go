package driver

import (
	"net"
	"reflect"
	"slices"

	"github.com/livekit/protocol/livekit"
	"github.com/livekit/protocol/logger"
	lksdk "github.com/livekit/server-sdk-go/v2"
	"github.com/pion/ice/v4"
	"github.com/pion/turn/v5"
	"github.com/pion/webrtc/v4"
)

// startSTUNServer answers binding requests on a free loopback port. Without a configured STUN
// server, LiveKit directs its clients to public ones.
func startSTUNServer() (_ *turn.Server, address string, err error) {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		return nil, "", err
	}
	stunServer, err := turn.NewServer(turn.ServerConfig{PacketConnConfigs: []turn.PacketConnConfig{{PacketConn: socket}}})
	return stunServer, socket.LocalAddr().String(), err
}

// loopbackHook is the logger of one SDK client. The SDK has no option for loopback candidates, and a
// logger call is its only notification of a new peer connection, so this type depends on the SDK
// version in go.mod.
type loopbackHook struct {
	logger.Logger
	client *lksdk.Room
}

// WithValues is called with the key "transport" after the SDK creates a peer connection and before
// ICE gathering starts.
func (h loopbackHook) WithValues(keysAndValues ...any) logger.Logger {
	for pair := range slices.Chunk(keysAndValues, 2) {
		switch {
		case slices.Equal(pair, []any{"transport", livekit.SignalTarget_PUBLISHER}):
			h.restrictToLoopback("publisher")
		case slices.Equal(pair, []any{"transport", livekit.SignalTarget_SUBSCRIBER}):
			h.restrictToLoopback("subscriber")
		}
	}
	return h
}

// restrictToLoopback overrides the SDK's defaults, which gather candidates on every interface except
// loopback and open multicast DNS sockets. It panics if the SDK's fields have changed.
func (h loopbackHook) restrictToLoopback(transportField string) {
	field := reflect.ValueOf(h.client)
	for _, fieldName := range []string{"engine", transportField, "pc", "api", "settingEngine"} {
		field = field.Elem().FieldByName(fieldName)
	}
	if field.Type() != reflect.TypeFor[*webrtc.SettingEngine]() {
		panic("settingEngine has type " + field.Type().String() + ", expected *webrtc.SettingEngine")
	}
	settings := (*webrtc.SettingEngine)(field.UnsafePointer())
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetRemoteIPFilter(net.IP.IsLoopback)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
}
