package io.deltaspan.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.Json;
import io.deltaspan.common.Role;
import io.deltaspan.control.model.TokenRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenTableTest {
  private TokenTable table = new TokenTable();

  /** Issues a token in a restored copy of the table, and returns the renamings of users. */
  private List<String> issueToken(String name, String hash, Role role, boolean inherit) {
    TokenTable.Image image = Json.decode(Json.encode(table.saveImage()), TokenTable.Image.class);
    table = new TokenTable();
    table.restoreImage(image);
    List<String> renamings = new ArrayList<>();
    table.issueToken(
        new Command.IssueToken(name, hash, role, inherit, null),
        0,
        (from, to) -> renamings.add(from + " to " + to));
    return renamings;
  }

  @Test
  void takesDataOnlyFromARevokedNameAndOnlyOnce() {
    assertThat(issueToken("ada", "1", Role.READER, false)).isEmpty();
    table.revokeToken("ada", null);
    assertThat(issueToken("bob", "2", Role.READER, false)).isEmpty();
    assertThat(issueToken("ada", "3", Role.READER, false)).containsExactly("ada to ada~revoked");
    assertThat(issueToken("ada", "3", Role.READER, false)).isEmpty();
    assertThatThrownBy(() -> issueToken("ada", "3", Role.ADMIN, false))
        .hasMessageContaining("with the role reader");
    table.revokeToken("ada", null);
    assertThat(issueToken("ada", "4", Role.READER, true)).containsExactly("ada~revoked to ada");
  }

  @Test
  void replacementAfterARebuildInheritsOnlyFromTheLastUser() {
    assertThat(issueToken("ada", "1", Role.READER, false)).isEmpty();
    table.revokeToken("ada", null);
    assertThat(issueToken("ada", "2", Role.READER, false)).containsExactly("ada to ada~revoked");
    for (String hash : List.of("3", "4")) {
      table.revokeAllTokens();
      assertThat(issueToken("ada", hash, Role.READER, true)).isEmpty();
    }
    assertThat(table.listTokens().getFirst().inherit()).isNull();
    assertThat(table.listTokens().getFirst().listIds()).containsExactly("2", "3", "4");
    table.revokeToken("ada", null);
    assertThat(issueToken("ada", "5", Role.READER, true)).containsExactly("ada~revoked to ada");
  }

  @Test
  void takesDataFromANameThatWasRevokedBeforeRoles() {
    table.createToken(new Command.CreateToken("ada", "1", false), 0);
    table.createToken(new Command.CreateToken("bob", "2", true), 0);
    assertThat(table.listTokens())
        .extracting(TokenRecord::resolveRole)
        .containsExactly(Role.ANALYST, Role.ADMIN);
    table.revokeToken("ada", null);
    assertThat(issueToken("ada", "3", Role.ANALYST, false)).containsExactly("ada to ada~revoked");
  }
}
