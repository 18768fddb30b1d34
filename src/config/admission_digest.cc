#include "config/admission_digest.h"

#include <xxhash.h>

#include "base/archive.h"

namespace perch::config {

uint64_t admission_digest(const Router& router) {
  const Site& site = router.site;
  Buffer bytes;
  Saver out(bytes);
  out(site.core.vni, site.core.switches, site.core.framing, site.core.gateways, site.reflectors);
  out(router.customer.identity, router.customer.limits.control_pps, router.customer.limits.data_pps);
  for (const Circuit& circuit : router.customer.circuits) out(circuit.vni, circuit.switches, circuit.framing);
  return XXH3_64bits(bytes.data(), bytes.size()) | 1;
}

}  // namespace perch::config
