# Panics during a DTLS handshake

## Problem
A panic while handling one client's packets must end only that client's transport. STUN, SRTP, SRTCP and SDP are handled on our goroutines, under `recovery.Call`. The handshake
is not. In pion/dtls 3.1.16, `Conn.handshake` (conn.go, lines 1596 and 1606) starts two goroutines. One reads, decrypts and reassembles records. The other parses the messages and runs the
flights. Neither recovers, and the package has no option that wraps them or runs a handshake step by step.

Go recovers a panic only in a deferred call of the same goroutine, in a frame that is still on its stack. The code that we pass in (`ReadFrom`, `WriteTo` and the
verification callback) has returned by the time pion parses a datagram. So no use of the public API can confine a panic in pion's own code.

## Options
1. **Fork pion/dtls** to add two `recover` calls. A `replace` directive breaks `go install`, and a copy stops getting security fixes.
2. **Write the server's handshake** from pion's exported record and key functions. It confines every panic, but replaces a widely used authentication protocol with an unreviewed one.
3. **Run handshakes in a child process.** It confines every panic, but the private key and the SRTP keys cross a pipe, and a crash fails every handshake in progress.
4. **Parse each datagram first on our goroutine.** It covers the parsers that pion already fuzzes, and not the flights.
5. **Confine our callbacks, and fuzz the rest.** Built.

`Send`, which also runs on a timer's goroutine, and the fingerprint check now fail the handshake if they panic. `FuzzHandshake` edits either flight of a real client, so it
reaches reassembly and the flights up to the check of the signature. It found no panic in 483,554 handshakes (230 s on 8 cores), and was still finding new paths.

## What remains
A panic in pion's handshake code would stop the node, and its rooms would move as after any crash. Only a client that has joined and passed an authenticated ICE check reaches
that code. The fuzzer does not sign its edits, so it does not cover a client that sends malformed encrypted records with valid keys.

## A second attempt
A deferred call that blocks would stop a panic from ending the process. The deferred calls of both goroutines only close channels, cancel a private context and release a wait group, so none of them runs our code.

We then read the code that the fuzzer cannot reach with valid keys: the decryption of AES-GCM, ChaCha20-Poly1305 and CBC records, and the reassembly of fragments. We found no unchecked length.
Option 2 thus remains the only complete fix within one process. It would replace a crash that nobody has seen, and that a standby covers, with new authentication code that we cannot test against Safari. We did not build it. No later release of pion/dtls v3 exists.

**Test.** `TestKnownIssuePanicOnADTLSGoroutineEndsTheProcess`.
