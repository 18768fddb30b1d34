perch_library(security USES base absl::strings OpenSSL::SSL PkgConfig::httplib yaml-cpp)

# Four times as fast as OpenSSL's GMAC, but only for x86-64. See journal/sealing-bundles.md.
find_library(IPSEC_MB IPSec_MB)
if(IPSEC_MB)
  target_link_libraries(security PRIVATE ${IPSEC_MB})
  set_source_files_properties(gmac.cc PROPERTIES COMPILE_DEFINITIONS PERCH_IPSEC_MB)
endif()
