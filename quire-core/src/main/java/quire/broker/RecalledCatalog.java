package quire.broker;

import quire.model.Bookmark;
import quire.model.CatalogImage;

/** The catalog as a node last knew it, in this run or an earlier one. It may lag a little behind its bookmark. */
public record RecalledCatalog(Bookmark bookmark, CatalogImage.Rows rows) {}
