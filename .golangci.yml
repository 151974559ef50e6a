version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
  exclusions:
    presets:
      - std-error-handling
    rules:
      # The command line and the tests must keep supporting these deprecated fields.
      - linters: [staticcheck]
        text: 'SA1019: .*Config\)\.Max(Key|Record)Bytes'
formatters:
  enable:
    - gofmt
