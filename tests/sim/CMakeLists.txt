file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "(_test|/main|/other_release|/seeded_tokens)\\.cc$")

# See other_release.cc. The name is that of bgp::Channel::write().
set(channel_write _ZN5perch3bgp7Channel5writeENSt6chrono10time_pointINS_9MonotonicENS2_8durationIlSt5ratioILl1ELl1000000000EEEEEESt4spanIKhLm18446744073709551615EE)
add_library(other_bgp STATIC other_release.cc)
target_compile_definitions(other_bgp PRIVATE CHANNEL_WRITE="${channel_write}")
target_link_options(other_bgp INTERFACE LINKER:--wrap=${channel_write})
target_link_libraries(other_bgp PRIVATE bgp)

# See seeded_tokens.cc. The name is that of security::new_token().
set(new_token _ZN5perch8security9new_tokenB5cxx11Ev)
add_library(seeded_tokens STATIC seeded_tokens.cc)
target_compile_definitions(seeded_tokens PRIVATE NEW_TOKEN="${new_token}")
target_link_options(seeded_tokens INTERFACE LINKER:--wrap=${new_token})
target_link_libraries(seeded_tokens PRIVATE base)

add_library(sim STATIC ${sources})
target_link_libraries(sim PUBLIC controller host io lab support other_bgp seeded_tokens)
perch_precompile(sim program)

add_executable(perch-sim main.cc)
target_link_libraries(perch-sim PRIVATE sim CLI11::CLI11)

file(GLOB tests CONFIGURE_DEPENDS *_test.cc)
perch_test_program(sim_test SOURCES ${tests} USES sim)
perch_add_shards(sim 12)
