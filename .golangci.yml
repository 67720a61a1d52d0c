version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - gocritic
    - misspell
    - modernize
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
  settings:
    nolintlint:
      require-explanation: true
      require-specific: true
    depguard:
      rules:
        # Each directory may import only those that it lists. No list leads back, so the rules hold transitively.
        platform:
          files: ["**/internal/platform/**", "!$test"]
          list-mode: lax
          allow: [github.com/wovenleaf/rsfu/internal/platform]
          deny: [{ pkg: github.com/wovenleaf/rsfu/internal, desc: see the layers in docs/contributing.md }]
        rtc:
          files: ["**/internal/rtc/**", "!$test"]
          list-mode: lax
          allow: [github.com/wovenleaf/rsfu/internal/rtc, github.com/wovenleaf/rsfu/internal/platform]
          deny: [{ pkg: github.com/wovenleaf/rsfu/internal, desc: see the layers in docs/contributing.md }]
        store:
          files: ["**/internal/store/**", "!$test"]
          list-mode: lax
          allow: [github.com/wovenleaf/rsfu/internal/store, github.com/wovenleaf/rsfu/internal/platform]
          deny: [{ pkg: github.com/wovenleaf/rsfu/internal, desc: see the layers in docs/contributing.md }]
        cell:
          files: ["**/internal/cell/**", "!$test"]
          list-mode: lax
          allow: [github.com/wovenleaf/rsfu/internal/cell, github.com/wovenleaf/rsfu/internal/store]
          deny: [{ pkg: github.com/wovenleaf/rsfu/internal, desc: see the layers in docs/contributing.md }]
        forward:
          files: ["**/internal/forward/**", "!$test"]
          list-mode: lax
          allow: [github.com/wovenleaf/rsfu/internal/forward, github.com/wovenleaf/rsfu/internal/platform, github.com/wovenleaf/rsfu/internal/rtc]
          deny: [{ pkg: github.com/wovenleaf/rsfu/internal, desc: see the layers in docs/contributing.md }]
        room:
          files: ["**/internal/room/**", "!$test"]
          list-mode: lax
          allow: [github.com/wovenleaf/rsfu/internal/room, github.com/wovenleaf/rsfu/internal/platform, github.com/wovenleaf/rsfu/internal/rtc, github.com/wovenleaf/rsfu/internal/store]
          deny: [{ pkg: github.com/wovenleaf/rsfu/internal, desc: see the layers in docs/contributing.md }]
        sdk:
          files: ["**/internal/sdk/**", "**/client/*.go", "!$test"]
          list-mode: lax
          allow: [github.com/wovenleaf/rsfu/internal/sdk, github.com/wovenleaf/rsfu/internal/platform, github.com/wovenleaf/rsfu/internal/rtc, github.com/wovenleaf/rsfu/internal/room/roster]
          deny: [{ pkg: github.com/wovenleaf/rsfu/internal, desc: see the layers in docs/contributing.md }]
        cluster:
          files: ["**/internal/cluster/**", "!$test"]
          list-mode: lax
          allow: [github.com/wovenleaf/rsfu/internal/cluster, github.com/wovenleaf/rsfu/internal/platform, github.com/wovenleaf/rsfu/internal/room, github.com/wovenleaf/rsfu/internal/store]
          deny: [{ pkg: github.com/wovenleaf/rsfu/internal, desc: see the layers in docs/contributing.md }]
        server:
          files: ["**/internal/server/**", "!$test"]
          list-mode: lax
          allow: [github.com/wovenleaf/rsfu/internal/server, github.com/wovenleaf/rsfu/internal/platform, github.com/wovenleaf/rsfu/internal/rtc, github.com/wovenleaf/rsfu/internal/store, github.com/wovenleaf/rsfu/internal/forward, github.com/wovenleaf/rsfu/internal/room, github.com/wovenleaf/rsfu/internal/cluster, github.com/wovenleaf/rsfu/internal/cell]
          deny: [{ pkg: github.com/wovenleaf/rsfu/internal, desc: see the layers in docs/contributing.md }]
        roster:
          files: ["**/internal/room/roster/**", "**/protocol/**", "**/auth/**", "!$test"]
          list-mode: lax
          allow: [github.com/wovenleaf/rsfu/internal/platform]
          deny: [{ pkg: github.com/wovenleaf/rsfu/internal, desc: see the layers in docs/contributing.md }]
        etcd:
          files: ["!**/internal/store/**", "!**/internal/tools/**", "!**/bench/**", "!$test"]
          deny: [{ pkg: go.etcd.io, desc: only the store knows etcd }]
        checker:
          files: ["**/internal/tools/loadtest/checker/**", "**/internal/tools/loadtest/history/**"]
          list-mode: lax
          allow:
            - github.com/wovenleaf/rsfu/protocol
            - github.com/wovenleaf/rsfu/internal/tools/loadtest/checker
            - github.com/wovenleaf/rsfu/internal/tools/loadtest/history
          deny:
            - { pkg: github.com/wovenleaf/rsfu, desc: the checker shares no logic with the server or the SDK }
        pure:
          files:
            - "**/internal/room/**"
            - "**/internal/cluster/*.go"
            - "**/internal/cluster/budget/**"
            - "**/internal/cluster/capacity/**"
            - "**/internal/cluster/command/**"
            - "**/internal/cluster/health/**"
            - "**/internal/cluster/lease/**"
            - "**/internal/cluster/planner/**"
            - "**/internal/cluster/permit/**"
            - "**/internal/cluster/reachability/**"
            - "**/internal/sdk/clientstate/**"
            - "**/internal/sdk/splice/**"
            - "**/internal/record/assembly/**"
            - "**/internal/record/matroska/**"
            - "**/internal/rtc/negotiation/**"
            - "**/internal/rtc/sdp/**"
            - "**/internal/rtc/codec/**"
            - "**/internal/rtc/rtpstream/**"
            - "**/internal/rtc/congestion/**"
            - "**/internal/rtc/layers/**"
            - "**/internal/rtc/quality/**"
            - "**/internal/rtc/indexgrant/**"
            - "**/internal/rtc/mirror/**"
            - "**/internal/rtc/overload/**"
            - "!**/*.pb.go"
            - "!$test"
          deny:
            - { pkg: context, desc: pure packages do not block }
            - { pkg: crypto/rand, desc: pure packages get randomness from the caller }
            - { pkg: log, desc: pure packages return effects }
            - { pkg: net$, desc: pure packages have no I/O }
            - { pkg: net/http, desc: pure packages have no I/O }
            - { pkg: os, desc: pure packages have no I/O }
            - { pkg: sync, desc: pure packages have no goroutines }
  exclusions:
    presets: [std-error-handling]

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/wovenleaf/rsfu]

run:
  allow-serial-runners: true
