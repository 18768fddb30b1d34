// Linked before perchd's own definitions, these make it a release that shares no format with this one.

#include "daemon/node_config.h"
#include "version/build_name.h"

const char* perch::build_name() { return "9.0.0+0"; }

perch::Formats perch::daemon::spoken_formats(const NodeConfig& /*config*/) {
  return {after(kFormats.newest), after(kFormats.newest)};
}
