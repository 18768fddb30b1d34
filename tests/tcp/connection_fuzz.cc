// Plays an arbitrary peer and an arbitrary application. The connection must stay loadable and within its
// buffers, and must never ask to be polled without end.

#include "link.h"

using namespace perch;
using namespace perch::tcp;

namespace {

constexpr Settings kSettings{.mss = 200, .receive_buffer_bytes = 2000, .send_buffer_bytes = 3000};
constexpr Sequence kOurs{0xffff'ff00};
constexpr Sequence kTheirs{0x7fff'ff00};

// Mostly close to where the stream starts, or the segment would never be acceptable.
Sequence near(Sequence start, Reader& in) {
  const uint16_t offset = in.u16();
  return offset == 0xffff ? Sequence{in.u32()} : start + offset % 8192;
}

testing::Packet read_packet(Reader& in) {
  Header header{.sequence = near(kTheirs, in), .ack = near(kOurs, in), .flags = in.u8(), .window = in.u16()};
  const uint8_t options = in.u8();
  if (options & 1) header.mss = in.u16();
  if (options & 2) header.window_scale = in.u8();
  header.sack_permitted = options & 4;
  for (int i = 0; i < options >> 6; ++i) header.sacks.push_back({near(kOurs, in), near(kOurs, in)});
  return testing::packet(testing::reversed(testing::client_tuple()), header,
                         Buffer(size_t{3} * in.u8(), 'x'));
}

void poll(Connection& tcp, Time now) {
  testing::Packets out;
  for (int polls = 0; tcp.next_deadline() <= now; ++polls) {
    PERCH_CHECK(polls < 100);
    tcp.poll(now, out);
  }
  for (const auto& sent : out) PERCH_CHECK(sent.segment().payload.size() <= kSettings.mss);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Reader in({data, size});
  Time now(1h);
  Connection tcp = Connection::connect(testing::client_tuple(), kOurs, kSettings);
  while (!in.empty()) {
    switch (in.u8() % 8) {
      case 0:
        now += 10ms * in.u8();
        break;
      case 1:
        tcp.write(Buffer(std::min(size_t{16} * in.u8(), tcp.writable())));
        break;
      case 2:
        tcp.consume(std::min(size_t{8} * in.u8(), tcp.readable().size()));
        break;
      case 3:
        in.u8() % 2 == 0 ? tcp.close(now) : tcp.retransmit_now();
        break;
      case 4:
        poll(tcp, now);
        break;
      default:
        tcp.on_segment(now, read_packet(in).segment());
    }
    PERCH_CHECK(tcp.buffered_bytes() <= kSettings.receive_buffer_bytes + kSettings.send_buffer_bytes);
    tcp = load<Connection>(save(tcp)).value();
  }
  return 0;
}
