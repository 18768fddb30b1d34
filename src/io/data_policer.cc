#include "io/data_policer.h"

#include "base/shared_rate.h"

namespace perch::io {

bool DataPolicer::take(Time now, const Attachment& attachment, const Circuit& circuit) {
  circuits_.resize(1 + attachment.circuits().size());
  Buckets& own =
      circuits_[circuit.is_core ? 0 : 1 + static_cast<size_t>(&circuit - attachment.circuits().data())];
  const Rate limit{attachment.limits().data_pps};
  if (!own.ceiling.is_ready(now, limit)) return false;
  if (!SharedRate{{2 * limit.per_s}, circuits_.size(), own.share, &common_}.take(now)) return false;
  own.ceiling.charge(now, limit, 1);
  return true;
}

}  // namespace perch::io
