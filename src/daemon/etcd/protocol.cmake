# The library `etcd_protocol`: gRPC stubs, included as "etcd/rpc.grpc.pb.h", from the definitions in Debian's
# golang-etcd-server-dev. Their options for Go and for the HTTP gateway are cut out first.
set(ETCD_SOURCE /usr/share/gocode/src/go.etcd.io/etcd CACHE PATH "The source of etcd 3.4 or 3.5")
find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED)
set(root ${CMAKE_BINARY_DIR}/generated/etcd)

foreach(path authpb/auth.proto mvccpb/kv.proto etcdserverpb/rpc.proto)
  file(GLOB source ${ETCD_SOURCE}/*/${path})
  file(READ "${source}" text)
  string(REGEX REPLACE "(import \"(gogoproto|google|protoc-gen)|option \\((gogoproto|google|grpc))[^;]*;" "" text "${text}")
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
