perch_library(evpn HEADERS program USES base config tcp bgp runtime)
