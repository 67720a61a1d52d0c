// Package client is the Go SDK of rsfu.
//
// [Join] returns a [Session], which stays in its room through network switches and server failures
// without help from the application. Changes such as [Session.Publish] never block: they are queued,
// also while the session is reconnecting, and take effect exactly once and in order. The returned
// [Call] tells when a change is saved.
//
// The SDK carries RTP and does no encoding or decoding: the application writes Opus or VP8 packets to
// a [LocalTrack] and receives those of its subscriptions in [Config.OnPacket].
package client
