version: "2"

run:
  allow-parallel-runners: true
  build-tags: [faults]

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocritic
    - intrange
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - predeclared
    - revive
    - sloglint
    - testifylint
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    # Imports point from the services to the pure packages. Each rule lists what a directory may import from this module.
    depguard:
      rules:
        platform:
          list-mode: lax
          files: ["**/internal/platform/**", "!$test"]
          allow:
            - sparsemerge/internal/platform
            - sparsemerge/internal/format/digest
            - sparsemerge/internal/format/protocol
          deny:
            - pkg: sparsemerge/internal
        format:
          list-mode: lax
          files: ["**/internal/format/**", "!$test"]
          allow:
            - sparsemerge/internal/format
          deny:
            - pkg: sparsemerge/internal
        learning:
          list-mode: lax
          files: ["**/internal/learning/**", "!$test"]
          allow:
            - sparsemerge/internal/learning
            - sparsemerge/internal/format
          deny:
            - pkg: sparsemerge/internal
        replica:
          list-mode: lax
          files: ["**/internal/replica/**", "!$test"]
          allow:
            - sparsemerge/internal/replica
            - sparsemerge/internal/format/digest
            - sparsemerge/internal/platform/durable
            - sparsemerge/internal/platform/tcp
            - sparsemerge/internal/platform/wait
          deny:
            - pkg: sparsemerge/internal
        consensus:
          list-mode: lax
          files: ["**/internal/replica/consensus/**", "!$test"]
          allow:
            - sparsemerge/internal/format/digest
          deny:
            - pkg: sparsemerge/internal
        round:
          list-mode: lax
          files: ["**/internal/coordinator/round/**", "!$test"]
          allow:
            - sparsemerge/internal/format
            - sparsemerge/internal/learning
          deny:
            - pkg: sparsemerge/internal
        outbox:
          list-mode: strict
          files: ["**/internal/member/outbox/**", "!$test"]
          allow:
            - fmt
            - sparsemerge/internal/format
        client:
          list-mode: lax
          files: ["**/internal/client/**", "!$test"]
          allow:
            - sparsemerge/internal/client
            - sparsemerge/internal/format
            - sparsemerge/internal/platform
          deny:
            - pkg: sparsemerge/internal
        merging:
          list-mode: lax
          files: ["**/internal/merging/**", "!$test"]
          allow:
            - sparsemerge/internal/client
            - sparsemerge/internal/format
            - sparsemerge/internal/learning
            - sparsemerge/internal/platform
          deny:
            - pkg: sparsemerge/internal
        aggregator:
          list-mode: lax
          files: ["**/internal/aggregator/**", "!$test"]
          allow:
            - sparsemerge/internal/aggregator
            - sparsemerge/internal/client
            - sparsemerge/internal/format
            - sparsemerge/internal/merging
            - sparsemerge/internal/platform
            - sparsemerge/internal/store
          deny:
            - pkg: sparsemerge/internal
        coordinator:
          list-mode: lax
          files: ["**/internal/coordinator/**", "!$test"]
          allow:
            - sparsemerge/internal/coordinator
            - sparsemerge/internal/aggregator
            - sparsemerge/internal/client
            - sparsemerge/internal/format
            - sparsemerge/internal/learning
            - sparsemerge/internal/merging
            - sparsemerge/internal/platform
            - sparsemerge/internal/replica
            - sparsemerge/internal/store
          deny:
            - pkg: sparsemerge/internal
        store:
          list-mode: lax
          files: ["**/internal/store/**", "!$test"]
          allow:
            - sparsemerge/internal/format
            - sparsemerge/internal/platform
            - sparsemerge/internal/replica/blob
          deny:
            - pkg: sparsemerge/internal
        member:
          list-mode: lax
          files: ["**/internal/member/**", "!$test"]
          allow:
            - sparsemerge/internal/member
            - sparsemerge/internal/client
            - sparsemerge/internal/format
            - sparsemerge/internal/learning
            - sparsemerge/internal/platform
          deny:
            - pkg: sparsemerge/internal
        operator:
          list-mode: lax
          files: ["**/internal/operator/**", "!$test"]
          allow:
            - sparsemerge/internal/operator
            - sparsemerge/internal/client
            - sparsemerge/internal/coordinator/health
            - sparsemerge/internal/format
            - sparsemerge/internal/learning
            - sparsemerge/internal/platform
          deny:
            - pkg: sparsemerge/internal
        faults:
          list-mode: lax
          files: ["$all", "!**/cmd/sparsemerge/injector_faults.go", "!$test"]
          deny:
            - pkg: sparsemerge/internal/testbed/faults
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    rules:
      # Writes that must reach the disk go through internal/platform/durable, which checks Sync and Close.
      - linters: [errcheck]
        text: 'Close` is not checked'

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [sparsemerge]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
