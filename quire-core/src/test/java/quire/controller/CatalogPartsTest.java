package quire.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import quire.model.metadata.Catalog;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.Member;
import quire.model.metadata.Topic;

class CatalogPartsTest {
    private static final int MOST_PARTS = 40;

    private final int firstBytes = image(0).beyond(List.of()).bytes() / 8;
    private final CatalogParts parts = new CatalogParts(firstBytes, Integer.MAX_VALUE);

    @Test
    void aNodeGetsACatalogWhoseEveryShelfChangesBetweenParts() {
        assertThat(sizesOfParts(new Member(1, 1, 1), CatalogPartsTest::image)).hasSizeLessThanOrEqualTo(5);
    }

    @Test
    void aCatalogAtRestComesInSmallPartsWhateverTheNodesLastRunGot() {
        sizesOfParts(new Member(1, 1, 1), CatalogPartsTest::image);

        assertThat(sizesOfParts(new Member(1, 2, 1), _ -> image(0)))
                .hasSizeBetween(2, 9)
                .allMatch(bytes -> bytes <= firstBytes);
    }

    private List<Integer> sizesOfParts(Member node, IntFunction<CatalogImage> imageAtPart) {
        List<Integer> sizes = new ArrayList<>();
        CatalogImage gathered = CatalogImage.EMPTY;
        while (sizes.size() < MOST_PARTS) {
            var part = parts.next(node, imageAtPart.apply(sizes.size()), gathered.digests());
            sizes.add(part.shelves().stream().mapToInt(shelf -> shelf.length).sum());
            if (gathered.rowsWith(part).isPresent()) {
                break;
            }
            gathered = gathered.with(part);
        }
        return sizes;
    }

    private static CatalogImage image(int revision) {
        List<Topic> topics = new ArrayList<>();
        for (long number = 1; number <= 2000; number++) {
            topics.add(new Topic(
                    "acme.topic" + number, number, 1, number, new int[] {0}, Map.of("retention.ms", "9" + revision)));
        }
        return CatalogImage.of(Catalog.of(new CatalogImage.Rows(topics, List.of(), List.of(), List.of())));
    }
}
