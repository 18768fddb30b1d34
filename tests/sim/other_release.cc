// The linker sends the calls of bgp::Channel::write() here; see CMakeLists.txt.

#include "other_release.h"

#include "bgp/channel.h"

namespace perch::sim {

thread_local bool is_other_release = false;

void real_write(bgp::Channel* channel, Time now, Bytes messages) asm("__real_" CHANNEL_WRITE);
void wrapped_write(bgp::Channel* channel, Time now, Bytes messages) asm("__wrap_" CHANNEL_WRITE);

void wrapped_write(bgp::Channel* channel, Time now, Bytes messages) {
  if (is_other_release && !messages.empty() && channel->phase() == bgp::Channel::Phase::established) {
    Buffer keepalive;
    bgp::encode_keepalive(keepalive);
    real_write(channel, now, keepalive);
  }
  real_write(channel, now, messages);
}

}  // namespace perch::sim
