#pragma once

// Writes one customer's records of bfd_path.h.

#include "base/time.h"
#include "fib/trie_writer.h"
#include "wire/frame.h"

namespace perch::fib {

class BfdRecords {
 public:
  struct Heard {
    Time at{};  // the last of them
    uint64_t packets = 0;
    bool has_reply = false;
  };

  // It goes back the way that the packet came.
  struct Reply {
    Bytes frame;
    Endpoint its_switch;
    Duration least_gap{};
    Time from{};
  };

  BfdRecords(Arena& arena, Ref& root) : arena_(arena), account_(arena), root_(root) {}
  BfdRecords(const BfdRecords&) = delete;
  ~BfdRecords() { clear(); }

  // Kernel programs are to take the packets that are like this one, in place of any others of its session.
  // They do not if the tables need the room.
  void expect(const wire::Frame& frame, const std::optional<Reply>& reply = {});
  // They send the reply only from then on.
  void put_off_reply(uint32_t discriminator, Time until);
  void remove(uint32_t discriminator);
  void clear();

  // Since the last call.
  [[nodiscard]] Heard take(uint32_t discriminator);

 private:
  void set(const KeyPrefix& key, Ref record);

  Arena& arena_;
  Account account_;
  Ref& root_;
};

}  // namespace perch::fib
