package io.deltaspan.control.model;

import org.jspecify.annotations.Nullable;

/**
 * The disk space for one copy of the data, beside the room for repair.
 *
 * @param headroomBytes what stored data and unfinished jobs leave of {@code capacityBytes};
 *     negative if they exceed it
 * @param deletionAdvice what to delete; null while the headroom exceeds any uploaded chunk
 */
public record DiskStatus(long capacityBytes, long headroomBytes, @Nullable String deletionAdvice) {}
