// Package pb is the protocol: the .proto files, the code generated from them,
// and conversions to and from package tree.
//
// The protocol's version is the "v2" in its package name. A peer that speaks
// another is refused by name.
package pb

//go:generate sh -c "protoc --plugin=protoc-gen-go=$(go tool -n protoc-gen-go) --plugin=protoc-gen-go-grpc=$(go tool -n protoc-gen-go-grpc) --go_out=. --go_opt=paths=source_relative --go-grpc_out=. --go-grpc_opt=paths=source_relative *.proto"
