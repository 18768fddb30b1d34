#pragma once

// The RPKI data is the host's, and a follower's host may have other data or none. So the owner writes each
// answer that it gives its table into the journal, and a follower gives its table the same answers in turn.
// They take two bits each.

#include "routing/origin_validator.h"
#include "rpki/vrp_table.h"

namespace perch::sandbox {

class VerdictRecorder final : public routing::OriginValidator {
 public:
  explicit VerdictRecorder(const rpki::VrpTable& vrps) : vrps_(vrps) {}

  config::Validity validate(const routing::OriginQuery& query) override {
    config::Validity validity = vrps_.validate(query.prefix, query.origin, query.ignores_max_length);
    if (validity == config::Validity::invalid && query.public_origin != 0)
      validity = vrps_.validate(query.prefix, query.public_origin, query.ignores_max_length);
    if (count_ % 4 == 0) verdicts_.push_back(0);
    verdicts_.back() |= raw(validity) << 2 * (count_++ % 4);
    return validity;
  }

  Buffer finish() && { return std::move(verdicts_); }

 private:
  const rpki::VrpTable& vrps_;
  Buffer verdicts_;
  size_t count_ = 0;
};

class VerdictPlayer final : public routing::OriginValidator {
 public:
  explicit VerdictPlayer(Bytes verdicts) : verdicts_(verdicts) {}

  // A copy that asks for more than there are has diverged, which its digest will show.
  config::Validity validate(const routing::OriginQuery& /*query*/) override {
    const size_t index = count_++;
    if (index / 4 >= verdicts_.size()) return config::Validity::unverified;
    return static_cast<config::Validity>(verdicts_[index / 4] >> 2 * (index % 4) & 3);
  }

 private:
  Bytes verdicts_;
  size_t count_ = 0;
};

}  // namespace perch::sandbox
