add_executable(sandbox_bench sandbox_bench.cc)
target_link_libraries(sandbox_bench PRIVATE sandbox_net)

add_executable(speaker_bench speaker_bench.cc)
target_link_libraries(speaker_bench PRIVATE bgp_sim runtime)

add_executable(border_bench border_bench.cc)
target_link_libraries(border_bench PRIVATE sandbox runtime ${JEMALLOC})

find_package(benchmark REQUIRED)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)

add_library(sample_table STATIC sample_table.cc)
target_include_directories(sample_table PUBLIC .)
target_link_libraries(sample_table PUBLIC routing benchmark::benchmark)

add_executable(routing_bench routing_bench.cc)
target_link_libraries(routing_bench PRIVATE sample_table bgp runtime benchmark::benchmark_main)

add_executable(fib_bench fib_bench.cc)
target_link_libraries(fib_bench PRIVATE sample_table fib benchmark::benchmark_main)
target_compile_options(fib_bench PRIVATE ${PERCH_PARSER_OPTIONS})

add_executable(backbone_bench backbone_bench.cc)
target_link_libraries(backbone_bench PRIVATE fib offload runtime benchmark::benchmark_main)

add_executable(print_table print_table.cc)
target_link_libraries(print_table PRIVATE sample_table)
set_target_properties(print_table PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

add_executable(udp_relay udp_relay.cc)
target_link_libraries(udp_relay PRIVATE runtime)

add_executable(table_peers table_peers.cc)
target_link_libraries(table_peers PRIVATE sample_table bgp runtime)
set_target_properties(table_peers PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

add_executable(reflector_peers reflector_peers.cc)
target_link_libraries(reflector_peers PRIVATE sample_table bgp runtime)
set_target_properties(reflector_peers PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

add_executable(rpki_bench rpki_bench.cc)
target_link_libraries(rpki_bench PRIVATE sandbox benchmark::benchmark_main)

add_executable(security_bench security_bench.cc)
target_link_libraries(security_bench PRIVATE node benchmark::benchmark_main)

add_executable(tunnel_bench tunnel_bench.cc ../tests/forwarding/edge.cc)
target_link_libraries(tunnel_bench PRIVATE sandbox_net GTest::gtest benchmark::benchmark_main)

add_executable(gate_load gate_rig/load.cc)
target_link_libraries(gate_load PRIVATE ebpf)
perch_embed_bpf(gate_load gate_rig/load.bpf.cc ebpf)

# The programs that scripts/bench runs.
add_custom_target(bench_tools)
add_dependencies(bench_tools gate_load print_table reflector_peers table_peers udp_relay)
