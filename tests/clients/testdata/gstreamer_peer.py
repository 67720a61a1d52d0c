"""A GStreamer peer that publishes audio and video. stacks_test.go describes its messages."""

import json
import sys

import gi

gi.require_versions({"Gst": "1.0", "GstSdp": "1.0", "GstWebRTC": "1.0"})
from gi.repository import Gst, GstSdp, GstWebRTC

PIPELINE = """
webrtcbin name=peer bundle-policy=max-bundle
audiotestsrc is-live=true ! opusenc ! rtpopuspay ssrc=1001
  ! application/x-rtp,media=audio,encoding-name=OPUS,clock-rate=48000,encoding-params=(string)2,payload=97,ssrc=(uint)1001 ! peer.
videotestsrc is-live=true ! video/x-raw,width=160,height=120 ! vp8enc deadline=1 ! rtpvp8pay ssrc=1002
  ! application/x-rtp,media=video,encoding-name=VP8,clock-rate=90000,payload=96,ssrc=(uint)1002 ! peer.
"""


def send_message(**fields):
    sys.stdout.write(json.dumps(fields) + "\n")
    sys.stdout.flush()


def call_peer(signal, argument):
    promise = Gst.Promise.new()
    peer.emit(signal, argument, promise)
    promise.wait()
    reply = promise.get_reply()
    if reply and reply.has_field("error"):
        send_message(type="error", text=str(reply.get_value("error")))
        sys.exit(f"{signal}: {reply.get_value('error')}")
    return reply and reply.copy()


def send_description(description_type):
    reply = call_peer(f"create-{description_type}", None)
    description = reply.get_value(description_type)
    call_peer("set-local-description", description)
    send_message(type=description_type, sdp=description.sdp.as_text())


def decode_pad(_, pad):
    if pad.direction != Gst.PadDirection.SRC:
        return
    kind = pad.props.transceiver.props.kind.value_nick
    decoder = {"audio": "rtpopusdepay ! opusdec", "video": "rtpvp8depay ! vp8dec"}[kind]
    branch = Gst.parse_bin_from_description(f"{decoder} ! fakesink name=sink async=false", True)

    def report_frame(*_):
        send_message(type="decoded", kind=kind)
        return Gst.PadProbeReturn.REMOVE

    branch.get_by_name("sink").get_static_pad("sink").add_probe(Gst.PadProbeType.BUFFER, report_frame)
    pipeline.add(branch)
    branch.sync_state_with_parent()
    pad.link(branch.get_static_pad("sink"))


Gst.init(None)
pipeline = Gst.parse_launch(PIPELINE)
peer = pipeline.get_by_name("peer")
peer.connect("pad-added", decode_pad)
ice_agent = peer.get_property("ice-agent")
ice_agent.emit("add-local-ip-address", "127.0.0.1")
pipeline.set_state(Gst.State.PLAYING)
send_description("offer")
for line in sys.stdin:
    message = json.loads(line)
    _, sdp = GstSdp.SDPMessage.new_from_text(message["sdp"])
    sdp_type = getattr(GstWebRTC.WebRTCSDPType, message["type"].upper())
    call_peer("set-remote-description", GstWebRTC.WebRTCSessionDescription.new(sdp_type, sdp))
    if message["type"] == "offer":
        send_description("answer")
