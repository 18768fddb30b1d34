# The library `etcd_protocol`: gRPC stubs, included as "etcd/rpc.grpc.pb.h", from the definitions in Debian's
# golang-etcd-server-dev. Their options for Go and for the HTTP gateway are cut out first.
find_path(ETCD_SOURCE etcdserver/etcdserverpb/rpc.proto PATHS /usr/share/gocode/src/go.etcd.io/etcd REQUIRED)
find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED)
set(root ${CMAKE_BINARY_DIR}/generated/etcd)

foreach(path auth/authpb/auth.proto mvcc/mvccpb/kv.proto etcdserver/etcdserverpb/rpc.proto)
  file(READ ${ETCD_SOURCE}/${path} text)
  string(REGEX REPLACE "(import \"(gogoproto|google)|option \\((gogoproto|google))[^;]*;" "" text "${text}")
  string(REGEX REPLACE "import \"etcd/[a-z]+/[a-z]+/" "import \"etcd/" text "${text}")
  get_filename_component(name ${path} NAME_WE)
  file(GENERATE OUTPUT ${root}/etcd/${name}.proto CONTENT "${text}")
  list(APPEND definitions ${root}/etcd/${name}.proto)
  list(APPEND generated ${root}/etcd/${name}.pb.cc ${root}/etcd/${name}.pb.h)
endforeach()
configure_file(etcd/log.proto ${root}/etcd/log.proto COPYONLY)
list(APPEND definitions ${root}/etcd/log.proto)
list(APPEND generated ${root}/etcd/log.pb.cc ${root}/etcd/log.pb.h)
list(APPEND generated ${root}/etcd/rpc.grpc.pb.cc ${root}/etcd/rpc.grpc.pb.h)

add_custom_command(
  OUTPUT ${generated}
  COMMAND protobuf::protoc -I ${root} --cpp_out ${root} ${definitions}
  COMMAND protobuf::protoc -I ${root} --grpc_out ${root} --plugin=protoc-gen-grpc=${GRPC_PLUGIN}
          ${root}/etcd/rpc.proto
  DEPENDS ${definitions})

add_library(etcd_protocol STATIC ${generated})
target_include_directories(etcd_protocol SYSTEM PUBLIC ${root})
target_link_libraries(etcd_protocol PUBLIC protobuf::libprotobuf PkgConfig::grpc)
