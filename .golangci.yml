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
        sdk:
          files: ["**/client/*.go", "**/internal/sdk/clientstate/**", "**/protocol/**", "**/auth/**", "!$test"]
          deny:
            - { pkg: go.etcd.io, desc: the SDK must not depend on etcd }
            - { pkg: github.com/wovenleaf/rsfu/internal/store, desc: the SDK must not depend on the store }
            - { pkg: github.com/wovenleaf/rsfu/internal/room/owner, desc: the SDK must not depend on the server }
            - { pkg: github.com/wovenleaf/rsfu/internal/cluster, desc: the SDK must not depend on the server }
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
            - "**/internal/sdk/clientstate/**"
            - "**/internal/sdk/splice/**"
            - "**/internal/rtc/negotiation/**"
            - "**/internal/rtc/sdp/**"
            - "**/internal/rtc/rtpstream/**"
            - "**/internal/rtc/congestion/**"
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
