package io.deltaspan.consensus;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Json;
import io.deltaspan.consensus.KnownClusterState.Adoption;
import io.deltaspan.transport.rpc.RpcMethod;
import io.deltaspan.transport.rpc.RpcMethod.Codec;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The remote calls between voters. */
final class VoterMethods {
  /**
   * Asks a node to stop its server and to promise {@code generation}.
   *
   * @param sealId unique, since a rolled-back disk may promise a generation a second time
   */
  record SealRequest(String clusterId, long generation, String sealId) {
    SealRequest(String clusterId, long generation) {
      this(clusterId, generation, UUID.randomUUID().toString());
    }
  }

  /** Asks for the state of the stopped log {@code source} from {@code offset}. */
  record ReadRequest(LogSummary source, String sealId, long offset) {}

  record StateChunk(byte[] bytes, boolean last) {
    byte[] encode() {
      return new ByteWriter(bytes.length + 16)
          .putByteArray(bytes)
          .putByte(last ? 1 : 0)
          .toByteArray();
    }

    static StateChunk decode(byte[] encoded) {
      ByteReader input = new ByteReader(encoded);
      return new StateChunk(input.getByteArray(), input.getByte() != 0);
    }
  }

  /**
   * Sent by the leader of {@code term}, whose configuration has {@code voter} at the address.
   *
   * @param predecessor the member whose vote moves to the address
   */
  record JoinRequest(
      GenerationHistory history,
      long term,
      @Nullable Member voter,
      @Nullable Member predecessor,
      @Nullable String catalogId) {}

  /** The members of a new generation, which a node installs only under the seal {@code sealId}. */
  record Generation(GenerationHistory history, List<Member> members, String sealId) {}

  /**
   * The bytes of the initial state of {@code generation} from {@code offset}. The last chunk asks
   * the sealed node to start its member.
   */
  record InstallRequest(Generation generation, long offset, byte[] chunk, boolean last) {
    byte[] encode() {
      return new ByteWriter(chunk.length + 8192)
          .putByteArray(Json.encode(generation))
          .putVarLong(offset)
          .putByteArray(chunk)
          .putByte(last ? 1 : 0)
          .toByteArray();
    }

    static InstallRequest decode(byte[] bytes) {
      ByteReader input = new ByteReader(bytes);
      return new InstallRequest(
          Json.decode(input.getByteArray(), Generation.class),
          input.getVarLong(),
          input.getByteArray(),
          input.getByte() != 0);
    }
  }

  /** Asks whether the files of {@code member} hold the committed entry at {@code position}. */
  record VerifyRequest(Member member, LogPosition position) {}

  /** One Raft request for the member {@code memberId} of {@code generation}. */
  record RaftMessage(
      String senderAddress, long generation, String memberId, int kind, byte[] payload) {
    byte[] encode() {
      return new ByteWriter(payload.length + 128)
          .putString(senderAddress)
          .putVarLong(generation)
          .putString(memberId)
          .putByte(kind)
          .putByteArray(payload)
          .toByteArray();
    }

    static RaftMessage decode(byte[] bytes) {
      ByteReader input = new ByteReader(bytes);
      return new RaftMessage(
          input.getString(),
          input.getVarLong(),
          input.getString(),
          input.getByte(),
          input.getByteArray());
    }
  }

  /** For an operator's request, which may replay and send a large state. */
  static final Duration OPERATOR_TIMEOUT = Duration.ofHours(1);

  /** The request is the caller's address. */
  static final RpcMethod<String, VoterReport> SURVEY =
      RpcMethod.forJson("consensus.survey", String.class, VoterReport.class);

  static final RpcMethod<SealRequest, Boolean> SEAL =
      RpcMethod.forJson("consensus.seal", SealRequest.class, Boolean.class);

  /** Sent to the holder of the best log. */
  static final RpcMethod<ReadRequest, StateChunk> READ_STATE =
      new RpcMethod<>(
          "consensus.read_state",
          Codec.forJson(ReadRequest.class),
          new Codec<>(StateChunk::encode, StateChunk::decode));

  /** Applies {@link ReplicatedState#describeNode} to each address, on a node with a log. */
  static final RpcMethod<String[], String[]> DESCRIBE_NODES =
      RpcMethod.forJson("consensus.describe_nodes", String[].class, String[].class);

  /** Makes a node leave its cluster for that of a rebuild. */
  static final RpcMethod<Adoption, Boolean> DETACH =
      RpcMethod.forJson("consensus.detach", Adoption.class, Boolean.class);

  /**
   * Like {@link #DETACH}, for a leader of the same cluster; refused if the node's history goes on.
   */
  static final RpcMethod<Adoption, Boolean> ADOPT =
      RpcMethod.forJson("consensus.adopt", Adoption.class, Boolean.class);

  static final RpcMethod<InstallRequest, Boolean> INSTALL =
      new RpcMethod<>(
          "consensus.install",
          new Codec<>(InstallRequest::encode, InstallRequest::decode),
          Codec.forJson(Boolean.class));

  /** Returns the leader's voter if the node runs it, and otherwise a member with an empty log. */
  static final RpcMethod<JoinRequest, Member> JOIN =
      RpcMethod.forJson("consensus.join", JoinRequest.class, Member.class);

  static final RpcMethod<VerifyRequest, Boolean> VERIFY =
      RpcMethod.forJson("consensus.verify", VerifyRequest.class, Boolean.class);

  /** Asks the holder of the best log to rebuild it; the request lists the nodes to survey. */
  static final RpcMethod<String[], ReplicatedLog.Rebuild> REBUILD =
      RpcMethod.forJson("consensus.rebuild", String[].class, ReplicatedLog.Rebuild.class);

  /**
   * Asks whether {@link RecoveryRules#checkSoleVoter} stops the node; the request is the caller.
   */
  static final RpcMethod<String, Boolean> CHECK_SOLE_VOTER =
      RpcMethod.forJson("consensus.check_sole_voter", String.class, Boolean.class);

  /** Fails with {@code NOT_FOUND} if the node does not run the addressed member. */
  static final RpcMethod<RaftMessage, byte[]> RAFT =
      new RpcMethod<>(
          "consensus.raft", new Codec<>(RaftMessage::encode, RaftMessage::decode), Codec.BYTES);

  private VoterMethods() {}
}
