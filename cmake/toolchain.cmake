option(PERCH_TESTS "Build the tests and benchmarks" ON)
# Finds memory errors and undefined behaviour. Off, as it distorts time and memory (journal/bounding-cost.md),
# by how much was not measured. Turn it on to chase a crash; scripts/test does so in a build of its own.
option(PERCH_SANITIZE "Build with the address and undefined-behaviour sanitizers" OFF)
# Searches for input that breaks a decoder, as in journal/bugs/copy-with-long-prefix.md; the gain was not
# measured. Off, as it needs clang and brings the sanitizers. Turn it on, by scripts/fuzz, after you change a
# decoder.
option(PERCH_FUZZ "Build the libFuzzer targets (needs clang)" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
# Line tables cost little and make every crash and profile readable.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

# Thin archives name their objects and hold no second copy.
set(CMAKE_CXX_ARCHIVE_CREATE "<CMAKE_AR> qc --thin <TARGET> <LINK_FLAGS> <OBJECTS>")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # g++ 12 raises these falsely inside std::string, std::vector and std::optional.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized -Wno-stringop-overflow -Wno-stringop-overread
                      -Wno-array-bounds)
endif()
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_compile_options(-march=x86-64-v2)  # the route tables count bits
endif()

# For the libraries that parse every packet. g++ would clear each parsed header with a string instruction,
# which takes longer to start than the parsing does.
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set(PERCH_PARSER_OPTIONS -mstringop-strategy=libcall)
endif()

if(PERCH_SANITIZE OR PERCH_FUZZ)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1 -DNDEBUG -D_GLIBCXX_ASSERTIONS")
  add_compile_options(-fsanitize=address,undefined -fno-sanitize-recover=all)
  # The sanitizers' tables are full of pointers. Relocations for them, and line tables, would be half of each program.
  add_link_options(-fsanitize=address,undefined -no-pie LINKER:--compress-debug-sections=zlib)
endif()
if(PERCH_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  # The first setting spares a run of the preprocessor, and precompiled headers need the second.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_DEPEND=1 CCACHE_SLOPPINESS=pch_defines,time_macros ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  # Without separate-code, mold 1.10 begins RELRO in an unmapped page if the code ends just short of a page's end.
  add_link_options(-fuse-ld=mold LINKER:-z,separate-code)
  # Otherwise each file's static initialisers lie among its code, and a process maps all of it as it starts.
  add_link_options(LINKER:-z,keep-text-section-prefix)
endif()
