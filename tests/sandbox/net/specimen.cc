#include "net/specimen.h"

#include "net/vpn.h"
#include "sandbox/seal.h"

namespace perch::test {
namespace {

Specimen record() {
  Specimen specimen;
  Vpn vpn({.routes = 40});
  PERCH_CHECK(vpn.run_until([&] { return vpn.west.owner().summary().routes > 0; }));
  const auto sender = vpn.west.owner().start_copy();
  for (bool last = false; !last;) {
    auto chunk = sender->next(vpn.now, 512);
    last = chunk.last;
    specimen.chunks.push_back(std::move(chunk.bytes));
  }
  vpn.west.divert_journal = [&](Buffer batch) { specimen.batches.push_back(std::move(batch)); };
  vpn.tap = [&](const Sent& frame) {
    if (vpn.west.takes(frame)) specimen.frames.push_back(frame);
  };
  PERCH_CHECK(vpn.run_until([&] { return vpn.converged(); }));
  vpn.west.configure(vpn.now,
                     [](config::Customer& customer) { customer.policies[0].terms[0].set.local_pref = 7; });
  for (const Family family : kFamilies) {
    vpn.inject(vpn.packet(0, 1, family));
    vpn.tap(vpn.packet(1, 0, family));
  }
  vpn.run_for(400ms);
  return specimen;
}

}  // namespace

const Specimen& Specimen::get() {
  static const Specimen specimen = record();
  return specimen;
}

std::unique_ptr<sandbox::Sandbox> Specimen::revive(Time now) const {
  sandbox::CopyReceiver receiver;
  std::unique_ptr<sandbox::Sandbox> copy;
  for (const Buffer& chunk : chunks) copy = *receiver.add(now, chunk);
  return copy;
}

Buffer edited(Buffer bytes, Reader& script) {
  for (int edits = script.u8() % 16; edits > 0 && !bytes.empty(); --edits) {
    const uint8_t kind = script.u8();
    const auto at = bytes.begin() + static_cast<ptrdiff_t>(script.u16() % bytes.size());
    if (kind < 200) {
      *at = script.u8();
    } else if (kind < 230) {
      bytes.insert(at, script.u8());
    } else {
      bytes.erase(at, kind < 250 ? at + 1 : bytes.end());
    }
  }
  return bytes;
}

Buffer forged(Bytes sealed, Reader& script) {
  Buffer bytes = edited(copy_of(sandbox::unseal(sealed).value()), script);
  sandbox::seal(bytes);
  return bytes;
}

void exercise(sandbox::Sandbox& sandbox, Time now) {
  Capture sent;
  for (const Sent& frame : Specimen::get().frames) sandbox.on_frame(now, frame.frame(), {sent, sent});
  for (int round = 0; round < 12; ++round, now += 1s) {
    sandbox.work(now, 100, {sent, sent});
    sandbox.poll(now, {sent, sent});
  }
  for (const char* what : {"peers", "routes", "fib", "circuits", "neighbours"}) {
    PERCH_CHECK(sandbox.query(now, what, {{"limit", 4}}));
  }
}

}  // namespace perch::test
