if(NOT TARGET daemon)
  return()
endif()

perch_tests(daemon USES daemon)
