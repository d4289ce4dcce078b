package quire.broker;

import quire.model.metadata.CatalogImage;
import quire.model.metadata.MetadataPosition;

/** The catalog as a node last knew it, in this run or an earlier one. It may lag a little behind its position. */
public record RecalledCatalog(MetadataPosition position, CatalogImage.Rows rows) {}
