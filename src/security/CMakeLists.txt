perch_library(security USES base OpenSSL::SSL PkgConfig::httplib yaml-cpp)
