package io.deltaspan.consensus;

import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.SizeInBytes;

/** Conversions between this package's values and those of Ratis. */
final class RatisTypes {
  static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(MemberDirectory.GROUP_ID);
  static final SizeInBytes MAX_ENTRY_SIZE =
      SizeInBytes.valueOf(LogSettings.MAX_COMMAND_BYTES + 4096);

  /** An entry that changes no state. */
  static final Message BARRIER = Message.EMPTY;

  /** Distinguishes an empty command from {@link #BARRIER}. */
  private static final ByteString COMMAND_PREFIX = ByteString.copyFrom(new byte[] {1});

  private RatisTypes() {}

  static Message toMessage(byte[] command) {
    return Message.valueOf(COMMAND_PREFIX.concat(ByteString.copyFrom(command)));
  }

  /** Applies a command or barrier entry to {@code state}, and returns the response. */
  static byte[] applyEntry(LogEntryProto entry, ReplicatedState state) {
    ByteString data = entry.getStateMachineLogEntry().getLogData();
    return data.isEmpty()
        ? new byte[0]
        : state.applyCommand(data.substring(COMMAND_PREFIX.size()).toByteArray());
  }

  static List<RaftPeer> toPeers(List<Member> members) {
    return members.stream()
        .map(
            member -> RaftPeer.newBuilder().setId(member.id()).setAddress(member.address()).build())
        .toList();
  }

  static List<Member> toMembers(Collection<RaftPeer> peers) {
    return peers.stream()
        .map(peer -> new Member(peer.getId().toString(), peer.getAddress()))
        .toList();
  }

  static Configuration toConfiguration(RaftConfiguration configuration) {
    return new Configuration(
        toMembers(configuration.getCurrentPeers()), toMembers(configuration.getPreviousPeers()));
  }

  static Configuration toConfiguration(RaftConfigurationProto proto) {
    return new Configuration(
        toMembers(ProtoUtils.toRaftPeers(proto.getPeersList())),
        toMembers(ProtoUtils.toRaftPeers(proto.getOldPeersList())));
  }
}
