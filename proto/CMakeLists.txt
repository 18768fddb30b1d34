# The library `proto`: every .proto file here, included as "proto/NAME.pb.h".
file(GLOB definitions CONFIGURE_DEPENDS *.proto)
set(root ${CMAKE_BINARY_DIR}/generated/proto)
file(MAKE_DIRECTORY ${root})

foreach(definition ${definitions})
  get_filename_component(name ${definition} NAME_WE)
  add_custom_command(
    OUTPUT ${root}/proto/${name}.pb.cc ${root}/proto/${name}.pb.h
    COMMAND protobuf::protoc -I ${CMAKE_SOURCE_DIR} --cpp_out ${root} ${definition}
    DEPENDS ${definitions})
  list(APPEND sources ${root}/proto/${name}.pb.cc)
endforeach()

add_library(proto STATIC ${sources})
target_include_directories(proto SYSTEM PUBLIC ${root})
target_link_libraries(proto PUBLIC protobuf::libprotobuf)
