perch_library(tcp USES base wire OpenSSL::Crypto)
