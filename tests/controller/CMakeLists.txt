perch_tests(controller USES controller node support)
target_sources(controller_test PRIVATE ../sim/machine.cc ../sim/underlay.cc)
