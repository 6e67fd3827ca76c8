// Package pb is the protocol: the .proto files, the code generated from them,
// and conversions to and from package tree.
//
// The protocol's version is the "v4" in its package name.
//
// The files are compiled as farsnap/v4/NAME.proto. A process may register each path
// only once, and a program that imports the client may have a common.proto of its own.
package pb

//go:generate sh -c "protoc --plugin=protoc-gen-go=$(go tool -n protoc-gen-go) --plugin=protoc-gen-go-grpc=$(go tool -n protoc-gen-go-grpc) --proto_path=farsnap/v4=. --go_out=. --go_opt=module=farsnap/internal/rpc/pb --go-grpc_out=. --go-grpc_opt=module=farsnap/internal/rpc/pb *.proto"
