perch_library(version USES build_name)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${CMAKE_SOURCE_DIR}/src/*.cc ${CMAKE_SOURCE_DIR}/src/*.h
                                            ${CMAKE_SOURCE_DIR}/proto/*.proto)
set(generated ${CMAKE_CURRENT_BINARY_DIR}/build_name.cc)
add_custom_command(OUTPUT ${generated} DEPENDS ${sources} WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}
                   COMMAND ${CMAKE_COMMAND} -DVERSION=${PROJECT_VERSION} -DOUTPUT=${generated} -P cmake/build_name.cmake)
add_library(build_name STATIC ${generated})
target_include_directories(build_name PRIVATE ..)
