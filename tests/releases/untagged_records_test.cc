// Records of format 4 have no tags, so a later field that is not marked with `since` makes them unreadable.

#include <gtest/gtest.h>

#include "controller/store/records.h"

namespace perch::controller {
namespace {

template <class Record>
size_t bytes_when_empty() {
  Buffer out;
  Saver(out, kStoredFormats.oldest)(Record{});
  return out.size();
}

TEST(UntaggedRecords, GainNoField) {
  EXPECT_EQ(bytes_when_empty<EraRecord>(), 8);
  EXPECT_EQ(bytes_when_empty<LeaderRecord>(), 5);
  EXPECT_EQ(bytes_when_empty<CatalogRecord>(), 4);
  EXPECT_EQ(bytes_when_empty<CustomerRecord>(), 41);
  EXPECT_EQ(bytes_when_empty<TermRecord>(), 10);
  EXPECT_EQ(bytes_when_empty<OutagesRecord>(), 11);
  EXPECT_EQ(bytes_when_empty<NodeRecord>(), 15);
  EXPECT_EQ(bytes_when_empty<DrainRecord>(), 3);
  EXPECT_EQ(bytes_when_empty<VacatedRecord>(), 7);
  EXPECT_EQ(bytes_when_empty<RevisionRecord>(), 21);
  EXPECT_EQ(bytes_when_empty<UndoRecord>(), 3);
  EXPECT_EQ(bytes_when_empty<TokenRecord>(), 5);
  EXPECT_EQ(bytes_when_empty<AuditRecord>(), 6);
  EXPECT_EQ(bytes_when_empty<ReceiptRecord>(), 6);
  EXPECT_EQ(bytes_when_empty<PatchRecord>(), 3);
}

}  // namespace
}  // namespace perch::controller
