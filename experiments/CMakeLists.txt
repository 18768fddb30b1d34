# Designs that lost. Each is built only when asked for by name; journal/ has the results.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/experiments)
find_package(benchmark REQUIRED)

add_executable(lookup_experiment EXCLUDE_FROM_ALL lookup/main.cc)
target_link_libraries(lookup_experiment PRIVATE sample_table benchmark::benchmark_main)

# It reaches into the table, which has no reason to offer its insides otherwise.
add_executable(shipping_experiment EXCLUDE_FROM_ALL shipping/main.cc)
target_compile_options(shipping_experiment PRIVATE -fno-access-control)
target_link_libraries(shipping_experiment PRIVATE sample_table benchmark::benchmark_main)

add_executable(as_path_experiment EXCLUDE_FROM_ALL as_path/main.cc)
target_link_libraries(as_path_experiment PRIVATE config runtime PkgConfig::re2 absl::strings)

# Needs libgcrypt20-dev, libsodium-dev and nettle-dev.
add_executable(mac_experiment EXCLUDE_FROM_ALL mac/main.cc)
target_link_libraries(mac_experiment PRIVATE OpenSSL::Crypto IPSec_MB gcrypt sodium nettle benchmark::benchmark_main)
