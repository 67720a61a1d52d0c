openapi: 3.0.3
info:
  title: rsfu admin API
  version: "1"
  description: Any node answers any request. A write has been saved when it returns 200. Clients must follow 307 redirects, which give a write its precondition. After a 503 with the code retry its outcome is unknown. With the code unconfirmed it is saved, but a node that is cut off may not enforce it.
servers:
  - url: /
security:
  - bearer: []

paths:
  /v1/rooms:
    get:
      operationId: listRooms
      summary: List the rooms that have an owner, sorted by name. An empty room is listed until it is released.
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/RoomPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}:
    get:
      operationId: getRoom
      summary: Get a room.
      parameters:
        - $ref: "#/components/parameters/room"
      responses:
        "200": {$ref: "#/components/responses/Room"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/close:
    post:
      operationId: closeRoom
      summary: End every session, revoke the tokens issued so far, and forget every restriction except bans.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      responses:
        "200": {$ref: "#/components/responses/ModerationResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/force-delete:
    post:
      operationId: forceDeleteRoom
      summary: Erase a room that cannot run, with its sessions, restrictions and undelivered webhooks. It need not exist.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      responses:
        "200":
          description: The room is no longer stored.
          content: {application/json: {schema: {type: object, required: [name], properties: {name: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/move:
    post:
      operationId: moveRoom
      summary: Hand the room over to another node. Repeating a move to a named node changes nothing.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/MoveRequest"}}}}
      responses:
        "200": {$ref: "#/components/responses/Room"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/participants:
    get:
      operationId: listParticipants
      summary: List the live sessions, sorted by identity.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/ParticipantPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/participants/{identity}:
    get:
      operationId: getParticipant
      summary: Get a live session.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/identity"
      responses:
        "200": {$ref: "#/components/responses/Participant"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeParticipant
      summary: End the identity's session and revoke the tokens issued to it so far.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/identity"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      responses:
        "200": {$ref: "#/components/responses/ModerationResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/participants/{identity}/mute:
    post:
      operationId: muteParticipant
      summary: Mute the identity's current and new tracks of some kinds, until its user unmutes one.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/identity"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/MuteRequest"}}}}
      responses:
        "200": {$ref: "#/components/responses/ModerationResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/participants/{identity}/grants:
    put:
      operationId: setGrants
      summary: Replace the grants of the identity's session and tokens, and remove what they no longer allow.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/identity"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Grants"}}}}
      responses:
        "200": {$ref: "#/components/responses/ModerationResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/restrictions:
    get:
      operationId: listRestrictions
      summary: List what moderators have decided, sorted by identity.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/RestrictionPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/bans/{identity}:
    put:
      operationId: banIdentity
      summary: End the identity's session and refuse its joins for 48 hours.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/identity"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      responses:
        "200": {$ref: "#/components/responses/ModerationResult"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: unbanIdentity
      summary: Lift a ban.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/identity"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      responses:
        "200": {$ref: "#/components/responses/ModerationResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/messages:
    get:
      operationId: listMessages
      summary: List the retained messages, private ones included, sorted by sequence. A short or empty page may have a next one.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
        - {name: topic, in: query, schema: {type: string}}
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/MessagePage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: sendMessage
      summary: Send a durable message. The room need not exist.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/MessageContent"}}}}
      responses:
        "200": {description: The message is saved., content: {application/json: {schema: {$ref: "#/components/schemas/SavedEvent"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/delete-messages:
    post:
      operationId: deleteMessages
      summary: Delete the retained messages up to a sequence.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/DeleteMessagesRequest"}}}}
      responses:
        "200": {$ref: "#/components/responses/ModerationResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/attributes:
    patch:
      operationId: setAttributes
      summary: Set attributes of the room and of participants in one event. The room need not exist.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/AttributeChange"}}}}
      responses:
        "200": {description: The change is saved., content: {application/json: {schema: {$ref: "#/components/schemas/SavedEvent"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/quality:
    get:
      operationId: listQuality
      summary: List the connection quality of the live sessions, sorted by identity.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/QualityPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/groups:
    get:
      operationId: getGroups
      summary: List the identities that are not in the main group.
      parameters:
        - $ref: "#/components/parameters/room"
      responses:
        "200": {description: The breakout groups., content: {application/json: {schema: {$ref: "#/components/schemas/GroupMembers"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: replaceGroups
      summary: Assign the listed identities, and return all others to the main group, in one event. The room need not exist.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/GroupMembers"}}}}
      responses:
        "200": {$ref: "#/components/responses/ModerationResult"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateGroups
      summary: Assign the listed identities in one event, and leave the others where they are.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/GroupMembers"}}}}
      responses:
        "200": {$ref: "#/components/responses/ModerationResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/recording:
    put:
      operationId: startRecording
      summary: Ask that the room be recorded whenever it has participants. The room need not exist.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      responses:
        "200": {$ref: "#/components/responses/ModerationResult"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: stopRecording
      summary: End the session of the room's recorder and refuse further ones, whatever the tokens ask.
      parameters:
        - $ref: "#/components/parameters/room"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      responses:
        "200": {$ref: "#/components/responses/ModerationResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pending-recordings:
    get:
      operationId: listPendingRecordings
      summary: List the rooms that have participants, ask to be recorded and have no connected recorder, sorted by name.
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/PendingRecordingPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: List the nodes, sorted by name.
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/NodePage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}:
    get:
      operationId: getNode
      summary: Get a node.
      parameters:
        - $ref: "#/components/parameters/node"
      responses:
        "200": {$ref: "#/components/responses/Node"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeNode
      summary: State that a lost node has stopped, so that neither a moderation nor a finalization waits for it. Fails with 404 for any other node.
      parameters:
        - $ref: "#/components/parameters/precondition"
        - $ref: "#/components/parameters/node"
      responses:
        "200":
          description: The node is no longer stored.
          content: {application/json: {schema: {type: object, required: [name], properties: {name: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/drain:
    put:
      operationId: drainNode
      summary: Start handing over the node's rooms. The drain is complete when room_count is 0.
      parameters:
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      responses:
        "200": {$ref: "#/components/responses/Node"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: undrainNode
      summary: Let the node take rooms again.
      parameters:
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/precondition"
      responses:
        "200": {$ref: "#/components/responses/Node"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cells:
    get:
      operationId: listCells
      summary: List the cells, in the order in which they were added. A plain cluster has none.
      responses:
        "200": {$ref: "#/components/responses/Cells"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cells/{cell}:
    put:
      operationId: setCell
      summary: Add a cell, or change its weight or its addresses. A weight of 0 retires it. A refusal is 409 cell_conflict.
      parameters: [{$ref: "#/components/parameters/cell"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CellRequest"}}}}
      responses:
        "200": {$ref: "#/components/responses/Cells"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeCell
      summary: Take a retired cell off the map, if it has no room and no undelivered webhook.
      parameters: [{$ref: "#/components/parameters/cell"}]
      responses:
        "200": {$ref: "#/components/responses/Cells"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cells/{cell}/init:
    post:
      operationId: initializeCell
      summary: Make this cluster the first cell.
      parameters: [{$ref: "#/components/parameters/cell"}]
      responses:
        "200": {$ref: "#/components/responses/Cells"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cells/{cell}/force-remove:
    post:
      operationId: forceRemoveCell
      summary: State that a cell has stopped for good. Its rooms start again in the others, without their restrictions. Every cell then refuses earlier tokens.
      parameters: [{$ref: "#/components/parameters/cell"}]
      responses:
        "200": {$ref: "#/components/responses/Cells"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cells/{cell}/restore:
    post:
      operationId: restoreCell
      summary: Put a cell whose store was restored or emptied back into service, with the rooms of its backup. Every cell then refuses earlier tokens.
      parameters: [{$ref: "#/components/parameters/cell"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RestoreCellRequest"}}}}
      responses:
        "200": {$ref: "#/components/responses/Cells"}
        default: {$ref: "#/components/responses/Error"}
  /v1/upgrade:
    get:
      operationId: getUpgrade
      summary: Show the state of the upgrade from the previous release.
      responses:
        "200": {$ref: "#/components/responses/Upgrade"}
        default: {$ref: "#/components/responses/Error"}
  /v1/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Enable this release's stored formats, which ends rollback. Fails with 409 old_nodes while a node runs the previous release.
      responses:
        "200": {$ref: "#/components/responses/Upgrade"}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: The output of `rsfu secret admin`. Any other token gets 401 with a plain-text body.}

  parameters:
    room: {name: room, in: path, required: true, schema: {type: string}}
    identity: {name: identity, in: path, required: true, schema: {type: string}}
    node: {name: node, in: path, required: true, schema: {type: string}, description: A name. A listed node's incarnation works too.}
    cell: {name: cell, in: path, required: true, schema: {type: string}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    after: {name: after, in: query, schema: {type: string}, description: The `next` of the previous page.}
    precondition:
      name: Rsfu-Precondition
      in: header
      schema: {type: integer, format: int64, minimum: 0}
      description: Replaces the redirects of a write. Send 0, and repeat the write with the value in this header of each 503 that has one.
    idempotencyKey:
      name: Idempotency-Key
      in: header
      schema: {type: string, maxLength: 256}
      description: A repeated key returns the first result and changes nothing. A room remembers its last 1,000 moderation keys, and the cluster its last 1,000 keys of moves, drains, forced deletions and commands to absent rooms.

  responses:
    Upgrade:
      description: The state of the upgrade.
      content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}
    Room: {description: The room., content: {application/json: {schema: {$ref: "#/components/schemas/Room"}}}}
    Cells:
      description: The cells. A change is answered once all have settled it, or after 5 s.
      content: {application/json: {schema: {type: object, required: [items], properties: {items: {type: array, items: {$ref: "#/components/schemas/Cell"}}}}}}
    Participant: {description: The participant., content: {application/json: {schema: {$ref: "#/components/schemas/Participant"}}}}
    Node: {description: The node., content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}}
    ModerationResult: {description: The command is saved and enforced., content: {application/json: {schema: {$ref: "#/components/schemas/ModerationResult"}}}}
    Error: {description: "A refusal, a failure, or a 307 that asks for the same request at its Location.", content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}

  schemas:
    Upgrade:
      type: object
      required: [finalized, old_nodes]
      properties:
        finalized: {type: boolean}
        old_nodes: {type: array, items: {type: string}, description: Names of the nodes that run the previous release.}
    Cell:
      type: object
      required: [name, weight, node_count, map_version, settled]
      properties:
        name: {type: string}
        weight: {type: integer, description: Its share of the new rooms.}
        node_count: {type: integer}
        map_version: {type: integer}
        settled: {type: boolean, description: It can create all of the rooms that this version gives it.}
        error: {type: string, description: Why it has not answered. The three fields above are then from its last answer.}
    CellRequest:
      type: object
      properties:
        peer_url: {type: string, description: The advertise-peer-url of any of its nodes. A new cell needs it.}
        weight: {type: integer, minimum: 0, maximum: 100, description: "Default: the current one, or 10."}
    RestoreCellRequest:
      type: object
      required: [peer_url]
      properties:
        peer_url: {type: string, description: The advertise-peer-url of any of its nodes.}
    TrackKind: {type: string, enum: [audio, video, screen, screen_audio]}
    Track:
      type: object
      required: [id, kind]
      properties:
        id: {type: string}
        kind: {$ref: "#/components/schemas/TrackKind"}
        muted: {type: boolean, default: false}
        codec: {type: string, enum: [h264], description: Absent for Opus and VP8.}
        can_fall_back: {type: boolean, default: false, description: The track changes to VP8 if a subscriber lacks its codec.}
    Grants:
      type: object
      description: What is omitted is denied.
      properties:
        publish: {type: array, uniqueItems: true, items: {$ref: "#/components/schemas/TrackKind"}}
        subscribe: {type: boolean, default: false}
        send: {type: array, items: {type: string}, description: "The topics on which messages may be sent, or * for all."}
        attributes: {$ref: "#/components/schemas/AttributeGrants"}
        groups: {type: array, items: {type: string}, description: "The breakout groups that the participant may enter and address, or * for all."}
    GroupMembers:
      type: object
      description: "Identities by group, at most 512 and 32 KiB. A name has 1 to 64 of A-Z a-z 0-9 _ . -. The default group is main, and every group receives the members of *."
      additionalProperties: {type: array, items: {type: string}}
    AttributeGrants:
      type: object
      description: The keys that a participant may change. The three lists have at most 256 bytes together.
      properties:
        own: {type: array, items: {type: string}}
        others: {type: array, items: {type: string}}
        room: {type: array, items: {type: string}}
    Attributes: {type: object, additionalProperties: {type: string, nullable: true}, description: "A key has 1 to 64 of A-Z a-z 0-9 _ . -. In a change, null or an empty value deletes its key."}
    AttributeChange:
      type: object
      description: It has 1 to 512 keys and at most 32 KiB.
      properties:
        room: {$ref: "#/components/schemas/Attributes"}
        participants: {type: object, additionalProperties: {$ref: "#/components/schemas/Attributes"}, description: By identity. The key name sets the display name.}
    PendingRecording:
      type: object
      required: [room, instance, started_at, since, recorder_reconnecting]
      properties:
        room: {type: string}
        instance: {type: integer, format: int64}
        started_at: {type: string, format: date-time}
        since: {type: string, format: date-time, description: When this entry last changed.}
        recorder_reconnecting: {type: boolean, description: "A recorder has a session, which the join of another one would end."}
    MessageContent:
      type: object
      required: [topic, data]
      description: The three fields have at most 16 KiB together.
      properties:
        topic: {type: string, pattern: "^[A-Za-z0-9_.-]{1,64}$"}
        data: {type: string}
        to: {type: array, minItems: 1, maxItems: 100, items: {type: string}, description: Makes the message private to these identities.}
        group: {type: string, description: "The breakout group that gets the message, in place of to. Absent for everyone."}
    Message:
      type: object
      required: [sequence, time_unix_ms, topic, data]
      properties:
        sequence: {type: integer, format: int64}
        from: {type: string, description: The sender's identity. Absent if the backend is the sender.}
        name: {type: string, description: The sender's display name.}
        time_unix_ms: {type: integer, format: int64}
        topic: {type: string}
        data: {type: string}
        to: {type: array, items: {type: string}, description: The recipients of a private message.}
        group: {type: string, description: "The breakout group that gets the message, in place of to. Absent for everyone."}
    SavedEvent:
      type: object
      required: [sequence]
      properties:
        sequence: {type: integer, format: int64}
    DeleteMessagesRequest:
      type: object
      required: [through]
      properties:
        through: {type: integer, format: int64, minimum: 1, description: The sequence of the last message to delete. It is at most the room's.}
    Room:
      type: object
      required: [name, instance, node, epoch, claim_reason, sequence, participant_count, recording, recording_requested]
      properties:
        name: {type: string}
        cell: {type: string, description: Absent in a plain cluster.}
        instance: {type: integer, format: int64, description: Distinguishes rooms that had the same name at different times.}
        node: {type: string, description: "The owner, or empty if the room is idle and has been released."}
        epoch: {type: integer, format: int64, description: Rises with every change of owner.}
        claim_reason: {type: string, description: Why the owner claimed the room.}
        home_region: {type: string, description: The region in which the room runs whenever that is possible. Absent if it has none.}
        sequence: {type: integer, format: int64, description: The last event.}
        participant_count: {type: integer, description: Without the hidden participants.}
        started_at: {type: string, format: date-time, description: When the room last got its first participant. Absent while it is empty.}
        attributes: {$ref: "#/components/schemas/Attributes"}
        recording: {type: boolean, description: The room has a recorder's session.}
        recording_requested: {type: boolean}
        unreadable: {type: boolean, default: false, description: "In a list, marks a room whose log cannot be read. Its instance, sequence and participant_count are 0."}
    Participant:
      type: object
      required: [identity, session_id, presence, grants, joined_at]
      properties:
        identity: {type: string}
        session_id: {type: string}
        name: {type: string}
        presence: {type: string, enum: [connected, reconnecting]}
        kind: {type: string, enum: [hidden, recorder], description: Absent for a visible participant.}
        attributes: {$ref: "#/components/schemas/Attributes"}
        succession: {type: string, enum: [requested, started, successor], description: The state of a recorder in a planned change of recorders.}
        attribute_sequences: {type: object, additionalProperties: {type: integer, format: int64}, description: "The event that gave each attribute its value, unless the token did."}
        tracks: {type: array, items: {$ref: "#/components/schemas/Track"}}
        auto_subscribe: {type: boolean, default: false}
        exceptions: {type: array, items: {type: string}, description: The ids of the tracks for which auto_subscribe is inverted.}
        group: {type: string, description: The breakout group. A hidden participant has none.}
        grants: {$ref: "#/components/schemas/Grants"}
        joined_at: {type: string, format: date-time}
    ParticipantQuality:
      type: object
      required: [identity, session_id, presence, summary]
      properties:
        identity: {type: string}
        session_id: {type: string}
        presence: {type: string, enum: [connected, reconnecting]}
        current: {$ref: "#/components/schemas/CurrentReport"}
        summary: {$ref: "#/components/schemas/QualityReport"}
    CurrentReport:
      type: object
      description: The last 2 s of a connection.
      required: [level, uplink_loss, downlink_loss, transport, relayed, video_count, paused_video_count, audio_paused]
      properties:
        level: {type: string, enum: [good, fair, poor]}
        cause: {type: string, description: "server_load, downlink_bandwidth, uplink_loss, downlink_loss or latency. Absent while the level is good."}
        rtt_ms: {type: integer}
        uplink_loss: {type: number, description: "The fraction of the packets that are lost before repair, from 0 to 1."}
        downlink_loss: {type: number}
        limit_kbps: {type: integer, description: Absent unless congestion control limits the downlink.}
        transport: {type: string, enum: [udp, tcp]}
        relayed: {type: boolean, description: The media passes through another node.}
        video_count: {type: integer, description: The videos that the client shows.}
        paused_video_count: {type: integer}
        audio_paused: {type: boolean}
    QualityReport:
      type: object
      description: A session since its join. The webhook participant.left has the same object.
      required: [duration_s, reconnect_count, reconnecting_s, measured_s, fair_s, poor_s, uplink_loss, downlink_loss, video_paused_s, audio_paused_s, tcp_s, relayed_s, move_count]
      properties:
        duration_s: {type: number}
        reconnect_count: {type: integer}
        reconnecting_s: {type: number}
        measured_s: {type: integer, description: The time that the following fields cover.}
        fair_s: {type: integer}
        poor_s: {type: integer}
        causes_s: {type: object, additionalProperties: {type: integer}, description: "The time at fair or poor, by cause."}
        rtt_mean_ms: {type: integer}
        rtt_max_ms: {type: integer}
        uplink_loss: {type: number}
        downlink_loss: {type: number}
        limit_min_kbps: {type: integer}
        video_paused_s: {type: integer}
        audio_paused_s: {type: integer}
        tcp_s: {type: integer}
        relayed_s: {type: integer}
        move_count: {type: integer, description: How often the node that forwarded the session's media changed.}
    QualityPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/ParticipantQuality"}}
        next: {type: string}
    Restriction:
      type: object
      required: [identity, banned, expires_at]
      properties:
        identity: {type: string}
        muted_kinds: {type: array, items: {$ref: "#/components/schemas/TrackKind"}}
        grants: {$ref: "#/components/schemas/Grants"}
        banned: {type: boolean}
        removed_at: {type: string, format: date-time, description: A token needs a later iat.}
        expires_at: {type: string, format: date-time}
    Node:
      type: object
      required: [name, incarnation, url, version, host, zone, region, draining, overloaded, stalling, load, capacity, room_count]
      properties:
        name: {type: string}
        incarnation: {type: string, description: Changes at every start.}
        url: {type: string}
        version: {type: string}
        host: {type: string}
        zone: {type: string, description: Empty unless it is configured.}
        region: {type: string, description: Empty unless it is configured.}
        cell: {type: string, description: Absent in a plain cluster.}
        draining: {type: boolean}
        overloaded: {type: boolean}
        stalling: {type: boolean, description: "It has recently stopped running several times, or has work that is stuck."}
        load: {type: integer, format: int64, description: "The measured forwarding cost of its rooms, in the unit of capacity."}
        capacity: {type: integer, format: int64}
        room_count: {type: integer}
    MuteRequest:
      type: object
      required: [kinds]
      properties:
        kinds: {type: array, minItems: 1, uniqueItems: true, items: {$ref: "#/components/schemas/TrackKind"}}
    MoveRequest:
      type: object
      properties:
        node: {type: string, description: The target's name or incarnation. By default the owner chooses one.}
    ModerationResult:
      type: object
      required: [sequence, session_count]
      properties:
        sequence: {type: integer, format: int64, description: The room's last event after the command.}
        session_count: {type: integer, description: The live sessions that the command changed or ended.}
    Error:
      type: object
      required: [code]
      properties:
        code:
          type: string
          enum: [invalid_request, not_found, no_target, superseded, ambiguous_node, cell_conflict, old_nodes, too_many_restrictions, idempotency_key_reused, unreadable_room, precondition_required, retry, unconfirmed, not_finalized, message_too_large, rate_limited, history_full, store_full, invalid_sequence, attributes_too_large, participant_not_found, assignment_too_large]
        message: {type: string}
        retry_after_ms: {type: integer, description: Only the signaling protocol sets this field.}
    RoomPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Room"}}
        unavailable_cells: {type: array, items: {type: string}, description: The cells that have not answered. Their items are missing.}
        next: {type: string, description: Absent on the last page.}
    ParticipantPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Participant"}}
        next: {type: string, description: Absent on the last page.}
    RestrictionPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Restriction"}}
        next: {type: string, description: Absent on the last page.}
    MessagePage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Message"}}
        next: {type: string, description: Absent on the last page.}
    PendingRecordingPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/PendingRecording"}}
        unavailable_cells: {type: array, items: {type: string}, description: The cells that have not answered. Their items are missing.}
        next: {type: string, description: Absent on the last page.}
    NodePage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Node"}}
        unavailable_cells: {type: array, items: {type: string}, description: The cells that have not answered. Their items are missing.}
        next: {type: string, description: Absent on the last page.}
