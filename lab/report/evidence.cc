#include "lab/report/evidence.h"

namespace perch::lab {

void Evidence::add(const PartRecord& part) {
  if (part.history) history = *part.history;
  if (part.peers) peers.merge(*part.peers);
  nodes.insert(nodes.end(), part.nodes.begin(), part.nodes.end());
  troubles.insert(troubles.end(), part.troubles.begin(), part.troubles.end());
}

}  // namespace perch::lab
