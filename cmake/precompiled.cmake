# Other projects' headers are compiled once, as parsing them took a third of the build (journal/quick-tests.md).
# clang-tidy reads every file without them, so a missing #include is still found.

# perch_header_set(SET HEADERS headers... [USES libraries...] [OPTIONS options...])
function(perch_header_set set)
  cmake_parse_arguments(arg "" "" "HEADERS;USES;OPTIONS" ${ARGN})
  file(CONFIGURE OUTPUT empty.cc CONTENT "")
  add_library(${set}_headers OBJECT EXCLUDE_FROM_ALL ${CMAKE_BINARY_DIR}/empty.cc)
  add_library(${set}_flags INTERFACE)  # g++ uses a precompiled header only with the flags that it was made with
  target_link_libraries(${set}_flags INTERFACE fmt::fmt ${arg_USES})
  target_compile_options(${set}_flags INTERFACE ${arg_OPTIONS})
  target_link_libraries(${set}_headers PRIVATE ${set}_flags)
  target_precompile_headers(${set}_headers PRIVATE ${arg_HEADERS})
endfunction()

# perch_precompile(TARGET SET)
function(perch_precompile target set)
  target_link_libraries(${target} PRIVATE ${set}_flags)
  target_precompile_headers(${target} REUSE_FROM ${set}_headers)
endfunction()

set(plain <algorithm> <array> <chrono> <deque> <functional> <map> <memory> <optional> <ranges> <set> <span> <string>
          <variant> <vector> <absl/container/flat_hash_map.h> <absl/container/inlined_vector.h>
          <absl/functional/function_ref.h> <boost/mp11/algorithm.hpp> <boost/pfr/core.hpp> <fmt/format.h>)
set(program ${plain} <absl/container/btree_map.h> <absl/container/flat_hash_set.h> <filesystem> <nlohmann/json.hpp>
            <spdlog/spdlog.h> <google/protobuf/message.h> <google/protobuf/extension_set.h>)

perch_header_set(plain HEADERS ${plain})
perch_header_set(program HEADERS ${program} USES spdlog::spdlog)
perch_header_set(plain_parser HEADERS ${plain} OPTIONS ${PERCH_PARSER_OPTIONS})
perch_header_set(program_parser HEADERS ${program} USES spdlog::spdlog OPTIONS ${PERCH_PARSER_OPTIONS})
if(PERCH_TESTS)
  perch_header_set(test HEADERS ${program} <gmock/gmock.h> USES spdlog::spdlog GTest::gmock OPTIONS -pthread)
endif()
