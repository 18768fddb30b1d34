# Finds data races. Off, as it slows the programs. Turn it on after you change what threads share; scripts/test does
# so in a build of its own. Only the folders that start threads are instrumented (journal/quick-tests.md).
option(PERCH_SANITIZE_THREADS "Build what has threads with the thread sanitizer" OFF)

if(PERCH_SANITIZE_THREADS)
  foreach(target runtime security daemon lab runtime_test daemon_test lab_test)
    target_compile_options(${target} PRIVATE -O1 -fsanitize=thread -Wno-tsan)
    target_link_options(${target} PUBLIC -fsanitize=thread)
    set_target_properties(${target} PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
  endforeach()
  add_custom_target(threaded_tests DEPENDS runtime_test daemon_test lab_test)
endif()
