version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/primakv/primakv
  - local: protoc-gen-go-vtproto
    out: .
    opt: [module=github.com/primakv/primakv, features=marshal+unmarshal+unmarshal_unsafe+size+clone]
    types: [primakv.wire]
  - local: protoc-gen-connect-go
    out: .
    opt: [module=github.com/primakv/primakv, package_suffix=, simple]
