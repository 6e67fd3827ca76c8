version: "2"
linters:
  default: standard
  enable: [bodyclose, depguard, errorlint, misspell, nolintlint, revive, unconvert, unparam]
  exclusions:
    presets: [std-error-handling]
  settings:
    # Imports point one way. Each folder may import, of this module, only itself and what it lists.
    depguard:
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          allow: [farsnap/internal/base, farsnap/internal/rpc/pb]
          deny: &others [{pkg: farsnap/, desc: imports point one way}]
        model:
          files: ["**/internal/model/**", "!$test"]
          list-mode: lax
          allow: [farsnap/internal/model, farsnap/internal/base]
          deny: *others
        rpc:
          files: ["**/internal/rpc/**", "!$test"]
          list-mode: lax
          allow: [farsnap/internal/rpc, farsnap/internal/base, farsnap/internal/model]
          deny: *others
        catalog:
          files: ["**/internal/catalog/**", "!$test"]
          list-mode: lax
          allow: [farsnap/internal/catalog, farsnap/internal/base, farsnap/internal/model, farsnap/internal/rpc]
          deny: *others
        reader:
          files: ["**/internal/reader/**", "!$test"]
          list-mode: lax
          allow: [farsnap/internal/reader, farsnap/internal/base, farsnap/internal/model, farsnap/internal/rpc]
          deny: *others
        store:
          files: ["**/internal/store/**", "!$test"]
          list-mode: lax
          allow: [farsnap/internal/store, farsnap/internal/base, farsnap/internal/model, farsnap/internal/rpc]
          deny: *others
        worker:
          files: ["**/internal/worker/**", "!$test"]
          list-mode: lax
          allow: [farsnap/internal/worker, farsnap/internal/base, farsnap/internal/model, farsnap/internal/rpc, farsnap/internal/reader]
          deny: *others
        meta:
          files: ["**/internal/meta/**", "!$test"]
          list-mode: lax
          allow: [farsnap/internal/meta, farsnap/internal/base, farsnap/internal/model, farsnap/internal/rpc, farsnap/internal/catalog, farsnap/internal/store]
          deny: *others
        source:
          files: ["**/internal/source/**", "!$test"]
          list-mode: lax
          allow: [farsnap/internal/source, farsnap/internal/base, farsnap/internal/model, farsnap/internal/rpc, farsnap/internal/catalog]
          deny: *others
    misspell:
      ignore-rules: [cancelled]
formatters:
  enable: [goimports]
  settings:
    goimports:
      local-prefixes: [farsnap]
