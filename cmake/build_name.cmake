# cmake -DVERSION=... -DOUTPUT=... -P build_name.cmake, in the top folder
#
# A build is named by its release and a digest of its sources. Unlike a commit, that tells edited trees apart, and a
# tarball has it too.
file(GLOB_RECURSE sources RELATIVE ${CMAKE_SOURCE_DIR} src/*.cc src/*.h proto/*.proto)
foreach(source ${sources})
  file(SHA256 ${source} digest)
  string(APPEND digests "${source} ${digest}\n")
endforeach()
string(SHA256 digest "${digests}")
string(SUBSTRING ${digest} 0 8 digest)
file(WRITE ${OUTPUT} "#include \"version/build_name.h\"\n"
                     "const char* perch::build_name() { return \"${VERSION}+${digest}\"; }\n")
