# perch_library(NAME [HEADERS set] [USES libraries...])
#
# Makes the current folder the library NAME. Its headers are reached as "NAME/header.h" through a private
# include root that holds nothing else, so including a folder that is not in USES fails to compile.
# HEADERS names a set in precompiled.cmake.
function(perch_library name)
  cmake_parse_arguments(arg "" "HEADERS" "USES" HEADERS plain ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "(/main|\\.bpf)\\.cc$")
  set(root ${CMAKE_BINARY_DIR}/include/${name})
  file(MAKE_DIRECTORY ${root})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${root}/${name} SYMBOLIC)
  if(sources)
    add_library(${name} STATIC ${sources})
    perch_precompile(${name} ${arg_HEADERS})
    set(scope PUBLIC)
  else()
    add_library(${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${name} ${scope} ${root})
  target_link_libraries(${name} ${scope} ${arg_USES})
endfunction()

# perch_add_shards(NAME COUNT)
#
# Has CTest run the program NAME_test in COUNT parts, side by side. Each writes a report of its own.
function(perch_add_shards name count)
  add_dependencies(units ${name}_test)
  math(EXPR last "${count} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${name}_${shard} WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}
             COMMAND sh -c "exec \"$0\" --gtest_brief=1 \${GTEST_OUTPUT:+\"--gtest_output=\${GTEST_OUTPUT}${name}_${shard}.xml\"}"
                     $<TARGET_FILE:${name}_test>)
    set_tests_properties(${name}_${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=${count};GTEST_SHARD_INDEX=${shard}"
                                                     COST ${count})  # so the largest programs start first
  endforeach()
endfunction()

# perch_tests(NAME [SHARDS count | LABELS labels...] [USES libraries...])
#
# Builds the current folder into the GoogleTest program NAME_test. Files named *_fuzz.cc are libFuzzer targets:
# each is also built without libFuzzer, as a test that replays corpus/<target>/. scripts/test runs a program
# with the label `realtime` on cores of its own, and one with `threaded` under the thread sanitizer too.
function(perch_tests name)
  cmake_parse_arguments(arg "" "SHARDS" "LABELS;USES" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  file(GLOB fuzzers CONFIGURE_DEPENDS *_fuzz.cc)
  list(FILTER sources EXCLUDE REGEX "(_fuzz|/main)\\.cc$")
  set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

  perch_test_program(${name}_test SOURCES ${sources} USES ${arg_USES})
  if(arg_SHARDS)
    perch_add_shards(${name} ${arg_SHARDS})
  else()
    add_dependencies(units ${name}_test)
    add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1 WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})
    set_tests_properties(${name} PROPERTIES LABELS "${arg_LABELS}")
  endif()

  foreach(source ${fuzzers})
    get_filename_component(target ${source} NAME_WE)
    add_executable(${target} ${source})
    target_link_libraries(${target} PRIVATE ${arg_USES})
    if(PERCH_FUZZ)
      target_link_options(${target} PRIVATE -fsanitize=fuzzer)
    else()
      target_sources(${target} PRIVATE ${CMAKE_SOURCE_DIR}/tests/replay_corpus.cc)
      add_dependencies(units ${target})
      add_test(NAME ${target} COMMAND ${target} ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${target})
    endif()
  endforeach()
endfunction()
