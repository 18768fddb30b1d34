add_library(sandbox_net STATIC net/net.cc net/vpn.cc net/specimen.cc)
target_link_libraries(sandbox_net PUBLIC sandbox)
target_include_directories(sandbox_net PUBLIC . ../forwarding)

perch_tests(sandbox USES sandbox_net runtime)
