add_executable(sandbox_bench sandbox_bench.cc)
target_link_libraries(sandbox_bench PRIVATE sandbox_net)

add_executable(speaker_bench speaker_bench.cc)
target_link_libraries(speaker_bench PRIVATE bgp_sim)
