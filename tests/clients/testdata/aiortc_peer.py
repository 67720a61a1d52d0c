"""An aiortc peer that publishes audio and video. stacks_test.go describes its messages."""

import asyncio
import json
import sys

import aioice.ice
from aiortc import RTCConfiguration, RTCPeerConnection, RTCSessionDescription
from aiortc.mediastreams import AudioStreamTrack, VideoStreamTrack

# aioice omits loopback addresses, and the test cluster listens only there.
aioice.ice.get_host_addresses = lambda **_: ["127.0.0.1"]


def send_message(**fields):
    print(json.dumps(fields), flush=True)


async def report_frames(track):
    for _ in range(5):
        await track.recv()
    send_message(type="decoded", kind=track.kind)


async def send_description(connection, description):
    await connection.setLocalDescription(description)
    send_message(type=description.type, sdp=connection.localDescription.sdp)


async def run_peer():
    connection = RTCPeerConnection(RTCConfiguration(iceServers=[]))
    connection.on("track", report_frames)
    for track in (AudioStreamTrack(), VideoStreamTrack()):
        connection.addTransceiver(track, direction="sendonly")
    await send_description(connection, await connection.createOffer())
    while line := await asyncio.to_thread(sys.stdin.readline):
        description = RTCSessionDescription(**json.loads(line))
        await connection.setRemoteDescription(description)
        if description.type == "offer":
            await send_description(connection, await connection.createAnswer())


asyncio.run(run_peer())
