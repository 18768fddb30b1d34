#pragma once

#include "fib/stream.h"
#include "node/fabric.h"

namespace perch::io {

inline void send_table_message(node::Fabric& fabric, const ownership::Process& to, CustomerId customer,
                               Epoch epoch, const fib::Message& message) {
  const Buffer bytes = save(message);
  Writer(fabric.add(*fabric.watch(to), {wire::RecordKind::table, customer, epoch}, bytes.size()))
      .bytes(bytes);
}

}  // namespace perch::io
