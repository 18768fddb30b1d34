# A file of tests spends nine tenths of its compilation on headers, so several are compiled as one
# (journal/tests-on-eight-cores.md).
set(PERCH_FILES_IN_A_BATCH 12)

# perch_test_program(TARGET SOURCES sources... [USES libraries...])
#
# Makes a GoogleTest program. Its files named *_test.cc are compiled in batches. Each must keep all its code in
# one anonymous namespace, which is given a name there.
function(perch_test_program target)
  cmake_parse_arguments(arg "" "" "SOURCES;USES" ${ARGN})
  set(tests ${arg_SOURCES})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER arg_SOURCES EXCLUDE REGEX "_test\\.cc$")
  add_executable(${target} ${arg_SOURCES})
  target_compile_options(${target} PRIVATE -iquote${CMAKE_CURRENT_SOURCE_DIR})
  set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

  # By a hash of the name, so that a new file seldom changes more than one batch.
  list(LENGTH tests count)
  foreach(test ${tests})
    file(RELATIVE_PATH path ${CMAKE_BINARY_DIR} ${test})  # so that another checkout finds the batch in the cache
    get_filename_component(name ${test} NAME)
    string(MD5 hash ${name})
    string(SUBSTRING ${hash} 0 7 hash)
    math(EXPR batch "0x${hash} % (${count} / ${PERCH_FILES_IN_A_BATCH} + 1)")
    list(APPEND batches ${batch})
    list(APPEND paths_${batch} ${path})
    list(APPEND tests_${batch} ${test})
  endforeach()
  list(REMOVE_DUPLICATES batches)
  set(script ${CMAKE_SOURCE_DIR}/cmake/batch.awk)
  foreach(batch ${batches})
    set(joined ${CMAKE_CURRENT_BINARY_DIR}/batch_${batch}.cc)
    add_custom_command(
      OUTPUT ${joined}
      COMMAND awk -f ${script} ${paths_${batch}} > ${joined}
      DEPENDS ${tests_${batch}} ${script}
      WORKING_DIRECTORY ${CMAKE_BINARY_DIR})
    target_sources(${target} PRIVATE ${joined})
  endforeach()

  # Never built. It gives each file a command of its own in compile_commands.json, for clang-tidy and editors.
  add_library(${target}_files OBJECT EXCLUDE_FROM_ALL ${tests})
  target_include_directories(${target}_files PRIVATE $<TARGET_PROPERTY:${target},INCLUDE_DIRECTORIES>)
  target_compile_definitions(${target}_files PRIVATE $<TARGET_PROPERTY:${target},COMPILE_DEFINITIONS>)

  foreach(each ${target} ${target}_files)
    target_link_libraries(${each} PRIVATE ${arg_USES} test_main)
    perch_precompile(${each} test)
  endforeach()
endfunction()
