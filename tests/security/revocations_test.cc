#include "security/revocations.h"

#include <gtest/gtest.h>

#include "../credentials.h"

namespace perch::security {
namespace {

std::shared_ptr<const Credentials> new_node() { return test::credentials_for({"node", NodeRole::host, {1}}); }

std::string with_another_revoked(const std::string& list) {
  return *test::site_authority().revoke(list, read_certificates(new_node()->certificate_pem()));
}

TEST(Revocations, PassesOnAllThatListsOfDifferentFoldersName) {
  const std::string first = with_another_revoked("");
  const std::string longer = with_another_revoked(first);
  const std::string apart = with_another_revoked("");
  const auto teller = new_node();
  for (const std::string& list : {first, longer, apart, first}) ASSERT_TRUE(teller->revoke(list));
  const std::string told = teller->revocations().latest_pem();
  EXPECT_EQ(told, longer + apart);
  EXPECT_TRUE(teller->revocations().has_more_than(longer));
  EXPECT_FALSE(teller->revocations().has_more_than(told));

  const auto hearer = new_node();
  ASSERT_TRUE(hearer->revoke(told));
  EXPECT_EQ(hearer->revocations().count(), 3);
}

}  // namespace
}  // namespace perch::security
